/** A FIX client without a session layer, for input that QuickFIX would not send. */

import { once } from "node:events";
import net from "node:net";
import { SELLER, assertIncludes, encodeFixMessage, waitUntil } from "./harness.js";

export function parseFields(text) {
  return Object.fromEntries(
    text
      .replaceAll("\x01", "|")
      .split("|")
      .map((field) => field.split("=")),
  );
}

/** Each message that any client has received, without its header, and prefixed with the token. */
const receivedBodies = new Set();

export class FixClient {
  nextSequence = 1;
  lastReceivedSequence = 0;
  #partialMessage = "";
  #answers = [];

  constructor(venue, account = SELLER) {
    this.account = account;
    this.token = venue.getToken(account);
    this.socket = net.connect(venue.addresses.fix_address.split(":")[1], "127.0.0.1");
    this.socket.on("data", (data) => this.#receiveText(`${data}`.replaceAll("\x01", "|")));
    this.socket.on("error", (error) => (this.#partialMessage += error));
  }

  /** Drops TestRequests, and copies of known messages that have PossResend(97) and a new number. */
  #receiveText(text) {
    this.#partialMessage = (this.#partialMessage + text).replace(
      /.*?\|10=\d{3}\|/gsy,
      (message) => {
        const fields = parseFields(message);
        const body = this.token + message.replace(/\|(9|10|34|52|97)=[^|]*/g, "");
        const isKnownCopy = fields[97] === "Y" && !fields[43] && receivedBodies.has(body);
        if (fields[35] !== "1" && !isKnownCopy) this.#answers.push(fields);
        receivedBodies.add(body);
        this.lastReceivedSequence = Number(fields[34]);
        return "";
      },
    );
  }

  /** Adds the next MsgSeqNum, unless `fields` starts with one. */
  sendMessage(type, fields) {
    if (!fields.startsWith("34=")) fields = `34=${this.nextSequence}|${fields}`;
    this.nextSequence = Math.max(this.nextSequence, Number(parseFields(fields)[34]) + 1);
    this.socket.write(encodeFixMessage(type, fields, this.account));
  }

  assertExchange(type, fields, ...expectedAnswers) {
    this.sendMessage(type, fields);
    return this.assertAnswers(...expectedAnswers);
  }

  async assertAnswers(...expectedAnswers) {
    await waitUntil(
      () => this.#answers.length >= expectedAnswers.length || this.socket.closed,
      () => JSON.stringify(this.#answers) + this.#partialMessage,
    );
    const answers = this.#answers.splice(0);
    assertIncludes(answers, expectedAnswers.map(parseFields));
    return answers;
  }

  assertLogon(fields, ...expectedAnswers) {
    return this.assertExchange("A", `${fields}|98=0|108=30|554=${this.token}`, ...expectedAnswers);
  }

  async waitUntilClosed() {
    if (!this.socket.closed) await once(this.socket, "close");
  }
}

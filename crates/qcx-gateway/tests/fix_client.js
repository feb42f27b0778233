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

export class FixClient {
  nextSequence = 1;
  #received = "";
  #readCount = 0;

  constructor(venue, account = SELLER) {
    this.account = account;
    this.token = venue.getToken(account);
    this.socket = net.connect(venue.addresses.fix_address.split(":")[1], "127.0.0.1");
    this.socket.on("data", (data) => (this.#received += `${data}`.replaceAll("\x01", "|")));
    this.socket.on("error", (error) => (this.#received += error));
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
    const listAnswers = () =>
      this.#received
        .split(/(?<=\|10=\d{3}\|)/)
        .filter((text) => /\|10=\d{3}\|$/.test(text))
        .slice(this.#readCount);
    await waitUntil(
      () => listAnswers().length >= expectedAnswers.length || this.socket.closed,
      listAnswers,
    );
    const answers = listAnswers().map(parseFields);
    this.#readCount += answers.length;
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

/** A FIX client without a session layer, for input that QuickFIX would not send. */

import assert from "node:assert/strict";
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

const AMOUNT_SCALE = 18;

function parseAmount(text) {
  const [integer, fraction = ""] = text.split(".");
  return BigInt(integer + fraction.padEnd(AMOUNT_SCALE, "0"));
}

/** Lists the tags that the text of FIX 4.4 requires, which its data dictionary marks as optional. */
function listConditionalTags(fields) {
  const tags = fields[43] === "Y" ? [122] : [];
  if (fields[35] === "9") tags.push(1);
  if (fields[35] === "r" && fields[531] === "0") tags.push(532);
  if (fields[35] === "j" && fields[380] !== "3") tags.push(379);
  if (fields[35] !== "8") return tags;
  tags.push(1, 11, fields[152] ? 152 : 38);
  if (fields[37] !== "NONE" || fields[38] !== "0") tags.push(40, 59);
  // A rejected order can itself lack these.
  if (fields[39] !== "8" && fields[40] === "2") tags.push(44);
  if (fields[39] !== "8" && fields[59] === "6") tags.push(126);
  return tags.concat({ F: [31, 32], D: [378], 5: [41], 6: [41], E: [41] }[fields[150]] ?? []);
}

/** Every message that a test receives passes through this check. */
export function assertConditionalFields(fields, optionalTags = []) {
  const text = JSON.stringify(fields);
  for (const tag of listConditionalTags(fields))
    assert(fields[tag] || optionalTags.includes(tag), `no tag ${tag} in ${text}`);
  if (fields[35] === "8" && fields[38] && !"48C".includes(fields[39])) {
    const [leaves, total, filled] = [151, 38, 14].map((tag) => parseAmount(fields[tag]));
    assert.equal(leaves, total - filled, `LeavesQty is not OrderQty - CumQty in ${text}`);
  }
}

/** By token, the messages that clients have accepted, without their headers. */
const acceptedBodies = new Map();

export class FixClient {
  nextSequence = 1;
  lastReceivedSequence = 0;
  optionalTags = [];
  #partialMessage = "";
  #answers = [];
  #earlierBodies;

  constructor(venue, account = SELLER) {
    this.account = account;
    this.token = venue.getToken(account);
    if (!acceptedBodies.has(this.token)) acceptedBodies.set(this.token, []);
    this.#earlierBodies = [...acceptedBodies.get(this.token)];
    this.socket = net.connect(venue.addresses.fix_address.split(":")[1], "127.0.0.1");
    this.socket.on("data", (data) => this.#receiveText(`${data}`.replaceAll("\x01", "|")));
    this.socket.on("error", (error) => (this.#partialMessage += error));
  }

  /** Drops TestRequests, and one PossResend(97) copy of each earlier connection's messages. */
  #receiveText(text) {
    const messages = (this.#partialMessage + text).split(/\|10=\d{3}\|/);
    this.#partialMessage = messages.pop();
    for (const message of messages) {
      const [fields, body] = [parseFields(message), message.replace(/\|(9|34|52|97)=[^|]*/g, "")];
      const copyIndex = fields[97] && !fields[43] ? this.#earlierBodies.indexOf(body) : -1;
      if (copyIndex >= 0) this.#earlierBodies.splice(copyIndex, 1);
      else if (fields[35] !== "1") {
        this.#answers.push(fields);
        acceptedBodies.get(this.token).push(body);
      }
      if (fields[43]) continue;
      if (this.lastReceivedSequence && fields[35] !== "A")
        assert.equal(Number(fields[34]), this.lastReceivedSequence + 1, message);
      this.lastReceivedSequence = Number(fields[34]);
    }
  }

  /** Returns a list that receives every later message, also one that `assertAnswers` drops. */
  recordMessages() {
    const messages = [];
    let partialMessage = "";
    this.socket.on("data", (data) => {
      const texts = (partialMessage + data).split("\x0110=");
      partialMessage = texts.pop();
      for (const text of texts) messages.push(parseFields(text));
    });
    return messages;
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
    for (const fields of answers) assertConditionalFields(fields, this.optionalTags);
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

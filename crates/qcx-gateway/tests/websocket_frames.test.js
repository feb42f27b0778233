/** The rules of RFC 6455 that a client library does not let a test violate. */

import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import { test } from "node:test";
import { BUYER, Venue, createOrder, waitUntil } from "./harness.js";

const [CONTINUATION, TEXT, CLOSE, PING, PONG, FIN] = [0, 1, 8, 9, 10, 0x80];
/** The example of section 1.3. */
const [KEY, ACCEPT] = ["dGhlIHNhbXBsZSBub25jZQ==", "s3pPLMBiTxaQ9kYGzzhZRbK+xOo="];
const HEADERS = {
  host: "Host: gateway",
  connection: "Connection: Upgrade",
  upgrade: "Upgrade: websocket",
  version: "Sec-WebSocket-Version: 13",
  key: `Sec-WebSocket-Key: ${KEY}`,
};

/** The masking key is zero, so the payload stays as it is. */
function encodeFrame(firstByte, payload = "") {
  const { length } = Buffer.from(payload);
  const size = length < 126 ? [0x80 | length] : [0x80 | 126, length >> 8, length & 255];
  return Buffer.concat([Buffer.from([firstByte, ...size, 0, 0, 0, 0]), Buffer.from(payload)]);
}

const encodeClose = (code, ...reason) =>
  encodeFrame(FIN | CLOSE, [code >> 8, code & 255, ...reason]);

class RawClient {
  #bytes = Buffer.alloc(0);

  /** `frames` follow the handshake in the same write. */
  constructor(venue, { requestLine = "GET /v1/ws HTTP/1.1", ...changes }, frames = []) {
    const authorization = `Authorization: Bearer ${venue.getToken(BUYER)}`;
    const lines = [requestLine, authorization, ...Object.values({ ...HEADERS, ...changes })];
    this.socket = net.connect(venue.addresses.http_address.split(":")[1], "127.0.0.1");
    this.socket.on("data", (data) => (this.#bytes = Buffer.concat([this.#bytes, data])));
    this.socket.write(Buffer.concat([Buffer.from(`${lines.join("\r\n")}\r\n\r\n`), ...frames]));
  }

  async readHead() {
    await waitUntil(() => this.#bytes.includes("\r\n\r\n"));
    return `${this.#bytes}`.split("\r\n\r\n")[0];
  }

  /** Returns each frame's opcode and payload once the gateway has closed the TCP connection. */
  async readFrames() {
    await once(this.socket, "end");
    const frames = [];
    for (let offset = this.#bytes.indexOf("\r\n\r\n") + 4; offset < this.#bytes.length;) {
      const [opcode, size] = [this.#bytes[offset] & 15, this.#bytes[offset + 1]];
      const start = offset + (size === 126 ? 4 : 2);
      offset = start + (size === 126 ? this.#bytes.readUInt16BE(start - 2) : size);
      const payload = this.#bytes.subarray(start, offset);
      frames.push([opcode, opcode === CLOSE && size ? payload.readUInt16BE() : `${payload}`]);
    }
    return frames;
  }
}

test("the gateway follows RFC 6455", async (context) => {
  const venue = await Venue.start(context);

  for (const [name, status, changes] of [
    [
      "other letter cases",
      101,
      { connection: "connection: UPGRADE", upgrade: "upgrade: WebSocket" },
    ],
    ["a list of connection options", 101, { connection: "Connection: keep-alive,\tUpgrade" }],
    [
      "two Connection headers",
      101,
      { connection: `Connection: keep-alive\r\n${HEADERS.connection}` },
    ],
    ["a list of protocols", 101, { upgrade: "Upgrade: h2c, websocket" }],
    ["an unknown extension", 101, { extension: "Sec-WebSocket-Extensions: permessage-deflate" }],
    ["an unknown subprotocol", 101, { protocol: "Sec-WebSocket-Protocol: chat" }],
    ["two keys", 400, { other: HEADERS.key }],
    ["two versions", 400, { other: "Sec-WebSocket-Version: 8" }],
    ["no upgrade option", 400, { connection: "Connection: keep-alive" }],
    ["another protocol", 400, { upgrade: "Upgrade: h2c" }],
    ["HTTP/1.0", 400, { requestLine: "GET /v1/ws HTTP/1.0" }],
    ["HEAD", 400, { requestLine: "HEAD /v1/ws HTTP/1.1" }],
  ]) {
    await context.test(`a handshake with ${name} gets ${status}`, async () => {
      const client = new RawClient(venue, changes);
      const head = await client.readHead();
      client.socket.destroy();
      assert.equal(head.split(" ")[1], `${status}`, head);
      assert.equal(head.includes(ACCEPT), status === 101);
      assert.doesNotMatch(head, /sec-websocket-(extensions|protocol)/i);
    });
  }

  for (const [name, expected, ...frames] of [
    ["a Close without a code", "", encodeFrame(FIN | CLOSE)],
    ["a Close with one byte", 1002, encodeFrame(FIN | CLOSE, [3])],
    ...[999, 1004, 1005, 1006, 1015, 2000, 5000].map((code) => [
      `the code ${code}`,
      1002,
      encodeClose(code),
    ]),
    ["a reason that is not UTF-8", 1007, encodeClose(1000, 0xff)],
    ["a reserved bit", 1002, encodeFrame(FIN | 0x40 | TEXT, "{}")],
    ["a reserved opcode", 1002, encodeFrame(FIN | 3)],
    ["a fragmented Ping", 1002, encodeFrame(PING)],
    ["a Ping of 126 bytes", 1002, encodeFrame(FIN | PING, "x".repeat(126))],
    ["a continuation without a start", 1002, encodeFrame(FIN | CONTINUATION)],
    ["a message within a message", 1002, encodeFrame(TEXT, "{"), encodeFrame(FIN | TEXT, "{}")],
    ["a call after the Close", 1000, encodeClose(1000), encodeFrame(FIN | TEXT, "{}")],
  ]) {
    await context.test(`${name} ends with the Close frame "${expected}"`, async () => {
      const received = await new RawClient(venue, {}, frames).readFrames();
      assert.deepEqual(received.at(-1), [CLOSE, expected]);
      assert.equal(received.filter(([opcode]) => opcode === CLOSE).length, 1);
    });
  }

  await context.test("a Ping between fragments is answered", async () => {
    const frames = [encodeFrame(TEXT, "{"), encodeFrame(FIN | PING, "probe"), encodeClose(1000)];
    assert.deepEqual(await new RawClient(venue, {}, frames).readFrames(), [
      [PONG, "probe"],
      [CLOSE, 1000],
    ]);
  });

  await context.test("an unanswered call does not keep a closed connection open", async () => {
    await venue.killNodes(0, 1);
    const call = JSON.stringify({
      method: "place_order",
      params: createOrder("bid", "buy", "1", "1"),
    });
    const startTime = performance.now();
    const frames = [encodeFrame(FIN | TEXT, call), encodeClose(1000)];
    assert.deepEqual(await new RawClient(venue, {}, frames).readFrames(), [[CLOSE, 1000]]);
    // The call's timeout is 60 s, and the gateway's first Ping comes after 20 s.
    assert(performance.now() - startTime < 15_000);
  });
});

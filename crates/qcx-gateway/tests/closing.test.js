/** The gateway opens and closes its connections as their protocols require. */

import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { test } from "node:test";
import WebSocket from "ws";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

const addPublicListener = (config) => `${config}\n[public]\nlisten_address = "127.0.0.1:0"\n`;
const readCloseCode = async (socket) => (await once(socket, "close"))[0];

test("a WebSocket's close code names the cause", async (context) => {
  const venue = await Venue.start(context);
  const anonymousCode = readCloseCode((await venue.openStream()).socket);
  for (const [name, expected, sendInput] of [
    ["the client's Close", 4000, (socket) => socket.close(4000)],
    ["a frame without a mask", 1002, (socket) => socket.send("{}", { mask: false })],
    ["invalid UTF-8", 1007, (socket) => socket.send(Buffer.from([0xff]), { binary: false })],
    ["an oversized message", 1009, (socket) => socket.send(" ".repeat(1 << 20))],
  ]) {
    await context.test(name, async () => {
      const { socket } = await venue.openStream(SELLER);
      sendInput(socket);
      assert.equal(await readCloseCode(socket), expected);
    });
  }
  await context.test("a replaced token", async () => {
    const { socket } = await venue.openStream(SELLER);
    fs.writeFileSync(venue.getPath(`gateway/account-${SELLER}.token`), "0".repeat(48));
    fs.appendFileSync(venue.getPath("gateway/gateway.toml"), "\n");
    assert.equal(await readCloseCode(socket), 1008);
  });
  await context.test("no token", async () => assert.equal(await anonymousCode, 1008));
});

test("an invalid WebSocket handshake is refused, with the supported version", async (context) => {
  const venue = await Venue.start(context);
  const valid = {
    Host: "gateway",
    Connection: "Upgrade",
    Upgrade: "websocket",
    "Sec-WebSocket-Version": "13",
    "Sec-WebSocket-Key": Buffer.alloc(16).toString("base64"),
  };
  const sendHandshake = (headers) =>
    new Promise((resolve) => {
      const url = `http://${venue.addresses.http_address}/v1/ws`;
      const request = http.get(url, { headers, setHost: false });
      for (const event of ["response", "upgrade"])
        request.on(event, ({ statusCode, headers, socket }) => {
          socket.destroy();
          resolve([statusCode, headers["sec-websocket-version"]]);
        });
    });
  assert.deepEqual(await sendHandshake(valid), [101, undefined]);
  for (const headers of [
    { ...valid, "Sec-WebSocket-Version": "8" },
    { ...valid, "Sec-WebSocket-Key": Buffer.alloc(13).toString("base64") },
    Object.fromEntries(Object.entries(valid).slice(1)),
  ])
    assert.deepEqual(await sendHandshake(headers), [400, "13"], JSON.stringify(headers));
});

test("SIGTERM closes each connection in order", async (context) => {
  const venue = await Venue.start(context, addPublicListener);
  const [stream, client] = [await venue.openStream(BUYER), new FixClient(venue)];
  const anonymous = new WebSocket(`ws://${venue.addresses.public_address}/v1/ws`);
  await once(anonymous, "open");
  await client.assertLogon("141=Y", "35=A");
  // A call without an answer must not withhold the Close frame.
  await venue.killNodes(0, 1);
  stream.sendCall("place_order", createOrder("bid", "buy", "100", "1"));
  const response = venue.placeOrder("ask", "sell", "100", "1");
  const readMetrics = async () => (await venue.fetchResponse(BUYER, "GET", "../metrics")).text();
  await waitUntil(async () => (await readMetrics()).includes("qcx_gateway_pending_requests 2\n"));
  const codes = [stream.socket, anonymous].map(readCloseCode);
  const exit = venue.gateway.sendSignal("SIGTERM");
  assert.deepEqual(await Promise.all(codes), [1001, 1001]);
  await client.assertAnswers("35=5|58=the gateway is stopping");
  assertIncludes(await response, { httpStatus: 504, error: { code: "unknown" } });
  assert.deepEqual(await exit, [0, null]);
});

test("the public listener answers a CORS preflight", async (context) => {
  const venue = await Venue.start(context, addPublicListener);
  const sendRequest = async (address, method, path) => {
    const headers = { Origin: "https://app.example", "Access-Control-Request-Method": "GET" };
    const response = await fetch(`http://${address}/v1/${path}`, { method, headers });
    return { status: response.status, ...Object.fromEntries(response.headers) };
  };
  const { public_address, http_address } = venue.addresses;
  const allowed = { "access-control-allow-origin": "*" };
  assertIncludes(await sendRequest(public_address, "OPTIONS", "tickers"), {
    ...allowed,
    status: 204,
    "access-control-allow-methods": "GET, HEAD",
    "access-control-allow-headers": "*, Authorization",
  });
  assertIncludes(await sendRequest(public_address, "GET", "missing"), { ...allowed, status: 404 });
  assertIncludes(await sendRequest(http_address, "OPTIONS", "tickers"), {
    status: 405,
    "access-control-allow-origin": undefined,
  });
});

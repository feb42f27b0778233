/** Each address has its own limits at the public listener. */

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { test } from "node:test";
import WebSocket from "ws";
import { Venue, waitUntil } from "./harness.js";

const PUBLIC_SECTION = `
[public]
listen_address = "127.0.0.1:0"
max_requests_per_second = 5
max_connections_per_address = 2
`;

/** `getOptions` returns the options of `http.get` that identify a visitor by its number. */
async function assertSeparateLimits(context, settings, getOptions) {
  const venue = await Venue.start(context, (config) => config + PUBLIC_SECTION + settings);
  const address = venue.addresses.public_address;
  const readStatus = async (options) => {
    const request = http.get(`http://${address}/v1/markets`, { agent: false, ...options });
    const [response] = await once(request, "response");
    await once(response.resume(), "end");
    return response.statusCode;
  };
  const openSocket = async (visitor) => {
    const socket = new WebSocket(`ws://${address}/v1/ws`, getOptions(visitor));
    await once(socket, "open");
    context.after(() => socket.terminate());
    return socket;
  };
  const sockets = [await openSocket(2), await openSocket(2)];
  await assert.rejects(openSocket(2), /429/);
  await openSocket(3);
  sockets[0].close();
  await waitUntil(() => openSocket(2).catch(() => undefined));

  await waitUntil(async () => (await readStatus(getOptions(4))) === 429);
  for (let count = 0; count < 5; count++)
    assert.equal(await readStatus(getOptions(5 + count)), 200);
  return readStatus;
}

test("one address exhausts no other address's limits", (context) =>
  assertSeparateLimits(context, "", (visitor) => ({
    localAddress: `127.0.0.${visitor}`,
    headers: { "X-Forwarded-For": `192.0.2.${Math.floor(200 * Math.random())}` },
  })));

test("behind a proxy, the last address of its header identifies a visitor", async (context) => {
  const readStatus = await assertSeparateLimits(
    context,
    'address_header = "X-Forwarded-For"',
    (visitor) => ({
      headers: {
        "X-Forwarded-For": `192.0.2.${Math.floor(200 * Math.random())}, 198.51.100.${visitor}`,
      },
    }),
  );
  assert.equal(await readStatus({ headers: { "X-Forwarded-For": "unknown" } }), 400);
});

/** A replaced token reads nothing that happens after its replacement. */

import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

test("a replaced token reads no outcome of a later order", async (context) => {
  const venue = await Venue.start(context);
  const headers = { Authorization: `Bearer ${venue.getToken(SELLER)}` };
  const url = `http://${venue.addresses.http_address}/v1/orders`;
  const request = http.request(url, {
    method: "POST",
    headers: { ...headers, Expect: "100-continue" },
  });
  const response = once(request, "response");
  await once(request, "continue");
  fs.writeFileSync(venue.getPath(`gateway/account-${SELLER}.token`), "ab".repeat(32));
  fs.appendFileSync(venue.getPath("gateway/gateway.toml"), "\n");
  await waitUntil(async () => (await fetch(url, { headers })).status === 401);
  await venue.placeOrder("later", "sell", "100", "1");
  request.end(JSON.stringify(createOrder("later", "sell", "100", "1")));
  const [answer] = await response;
  assert.equal(answer.statusCode, 504);
  assertIncludes(await json(answer), { error: { code: "unknown", receipt_id: undefined } });
});

test("no log filter reveals a token", async (context) => {
  const venue = await Venue.start(context);
  await venue.gateway.sendSignal("SIGKILL");
  const [logPath, token] = [venue.getPath("gateway.log"), venue.getToken(SELLER)];
  await venue.startGateway("env", "QCX_LOG=trace", "sh", "-c", `exec "$0" "$@" 2>${logPath}`);
  const stream = await venue.openStream();
  assert.equal((await stream.callMethod("authenticate", { token })).type, "result");
  await venue.openStream(SELLER);
  await venue.gateway.sendSignal("SIGTERM");
  const log = fs.readFileSync(logPath, "utf8");
  assert.match(log, /DEBUG/);
  for (const text of [token, Buffer.from(token).toString("hex")]) assert(!log.includes(text));
});

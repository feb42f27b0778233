/** The checks that precede a submission: their inputs, their timeout and their cost. */

import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";
import { applySettings } from "./settings.js";

test("a token that is replaced after the request's header withdraws nothing", async (context) => {
  const venue = await Venue.start(context, applySettings({ can_withdraw: true }));
  const request = http.request(`http://${venue.addresses.http_address}/v1/withdrawals`, {
    method: "POST",
    headers: { Authorization: `Bearer ${venue.getToken(BUYER)}`, Expect: "100-continue" },
  });
  const response = once(request, "response");
  await once(request, "continue");
  const isRevoked = once((await venue.openStream(BUYER)).socket, "close");
  fs.writeFileSync(venue.getPath(`gateway/account-${BUYER}.token`), "t".repeat(32));
  fs.appendFileSync(venue.getPath("gateway/gateway.toml"), "\n");
  await isRevoked;
  const body = { client_order_id: "w", shard: 0, asset: "USD", amount: "1", address: "a" };
  request.end(JSON.stringify(body));
  assert.equal((await response)[0].resume().statusCode, 401);
});

test("the checks of a transfer share its timeout", async (context) => {
  const settings = applySettings({ request_timeout_ms: 10_000, can_withdraw: true });
  const venue = await addProxiedGateway(context, await Venue.start(context), settings);
  await venue.placeOrder("first", "buy", "1", "1");
  venue.proxy.setState("stalled");
  const body = {
    client_order_id: "t",
    source_shard: 0,
    destination_shard: 1,
    asset: "USD",
    amount: "1",
  };
  const startTime = performance.now();
  assertIncludes(await venue.sendRequest(BUYER, "POST", "transfers", body), { httpStatus: 504 });
  assert(performance.now() - startTime < 19_000);
});

test("a repetition may state or omit the default time in force", async (context) => {
  const venue = await Venue.start(context);
  const placeAsk = (id, time_in_force) =>
    venue.placeOrder(id, "sell", "100", "1", { time_in_force });
  for (const [first, second] of [
    ["gtc", undefined],
    [undefined, "gtc"],
  ]) {
    await placeAsk(`${first}`, first);
    assertIncludes(await placeAsk(`${first}`, second), { duplicate: true });
    assertIncludes(await placeAsk(`${first}`, "ioc"), { httpStatus: 409 });
  }
});

test("unknown cancellations in one shard delay no order in another", async (context) => {
  const venue = await Venue.start(context, applySettings({ request_timeout_ms: 20_000 }));
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  venue.runCommand("cluster down");
  const limit = "\n[frontend]\naccount_limit = { per_second = 50, burst = 400 }\n";
  for (const node of fs.readdirSync(venue.getPath("nodes")))
    fs.appendFileSync(venue.getPath(`nodes/${node}/node.toml`), limit);
  venue.runCommand("cluster up");
  await waitUntil(async () => (await venue.placeOrder("first", "sell", "100", "1")).order);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  for (let index = 0; index < 8000; index++)
    client.sendMessage("F", `11=${index}|41=absent|55=BTC-USD|54=2`);
  await waitUntil(() => client.lastReceivedSequence > 500);
  const startCount = client.lastReceivedSequence;
  const answer = await venue.placeOrder("other", "sell", "100", "1", { pair: "SOL-USD" });
  assertIncludes(answer, { httpStatus: 200 });
  assert(client.lastReceivedSequence - startCount < 500);
});

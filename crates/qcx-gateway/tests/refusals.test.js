/** A definite answer holds for every attempt, and missing knowledge is not reported as absence. */

import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { addProxiedGateway, waitForAnswers, waitUntilQueued } from "./proxy.js";
import { applySettings } from "./settings.js";

test("a rate-limited repetition gets the outcome of another gateway's attempt", async (context) => {
  const venue = await Venue.start(context, applySettings({ max_requests_per_second: 1 }));
  const [other, stream] = [await venue.addGateway(context), await venue.openStream(SELLER)];
  const sendAsk = (id) => stream.sendCall("place_order", createOrder(id, "sell", "100", "1"));
  const ids = ["first", "ask"].map(sendAsk);
  // This needs a read of the feed, which starts after the refusal.
  await stream.callMethod("cancel_order", {}, "0-1");
  const { order } = await other.placeOrder("ask", "sell", "100", "1");
  assertIncludes(await waitForAnswers(stream, ids.slice(1)), [{ result: { order } }]);
});

test("a repetition has its own deadline", async (context) => {
  const settings = applySettings({ request_timeout_ms: 8000 });
  const venue = await addProxiedGateway(context, await Venue.start(context), settings);
  await venue.placeOrder("first", "sell", "100", "1");
  venue.proxy.setState("closed");
  const firstAttempt = venue.placeOrder("ask", "sell", "100", "1");
  await sleep(7500);
  const repetition = venue.placeOrder("ask", "sell", "100", "1");
  await sleep(1000);
  venue.proxy.setState("open");
  assertIncludes(await repetition, { httpStatus: 200 });
  await firstAttempt;
});

test("a revoked key does not make the account's orders absent", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  const pairs = ["BTC-USD", "SOL-USD"];
  for (const pair of pairs) await venue.placeOrder(pair, "sell", "100", "1", { pair });
  const { public_key } = venue.runCommand("keygen qcx-local/gateway/api.key");
  for (const [option, pair] of [
    ["", pairs[0]],
    [" --shard 0", pairs[0]],
    [" --shard 1", pairs[1]],
  ]) {
    venue.runCommand(`api-key add ${public_key} --scopes read,trade -a ${SELLER}`);
    venue.runCommand(`api-key revoke ${public_key} -a ${SELLER}${option}`);
    const other = await venue.addGateway(context, applySettings({ key_file: "api.key" }));
    for (const target of ["orders", "balances", `orders?pair=${pair}`, `orders/client:${pair}`]) {
      assertIncludes(await other.sendRequest(SELLER, "GET", target), { httpStatus: 403 });
    }
    assertIncludes(await other.placeOrder(pair, "sell", "100", "1", { pair }), { httpStatus: 504 });
  }
});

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

test("an open order below a pruned one can be cancelled on a lagging gateway", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(
    context,
    venue,
    applySettings({ history_retention_s: 1 }),
  );
  await lagging.placeOrder("closed", "sell", "100", "1", { time_in_force: "ioc" });
  await waitUntil(
    async () => (await lagging.sendRequest(SELLER, "GET", "orders/0-5")).httpStatus === 410,
  );
  const stream = await lagging.openStream(SELLER);
  lagging.proxy.setState("stalled");
  venue.runCommand(`order sell 1 BTC-USD --price 100 --id 5 -a ${SELLER}`);
  const id = stream.sendCall("cancel_order", {}, "0-5");
  await waitUntilQueued(stream);
  lagging.proxy.setState("open");
  assertIncludes(await waitForAnswers(stream, [id]), [
    { result: { order: { status: "cancelled" } } },
  ]);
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

test("a queued order is not reported as absent", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  const client = new FixClient(lagging);
  await client.assertLogon("141=Y", "35=A");
  await lagging.sendRequest(SELLER, "GET", "orders");
  lagging.proxy.setState("stalled");
  let received = "";
  client.socket.on("data", (data) => (received += `${data}`.replaceAll("\x01", "|")));
  // The order waits behind a cancellation whose target is unknown.
  client.sendMessage("F", "11=cancel|41=absent|55=BTC-USD|54=2");
  client.sendMessage("D", "11=ask|55=BTC-USD|54=2|40=2|44=100|38=1");
  client.sendMessage("H", "11=ask|55=BTC-USD|54=2");
  await client.assertExchange("1", "112=queued", "35=0");
  lagging.proxy.setState("open");
  const [, status] = await waitUntil(() => received.match(/\|150=I\|.*?\b39=(\w)/));
  assert(["A", "0"].includes(status), received);
});

test("a queued order is not reported as absent after a restart", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 1 SOL -a ${SELLER}`);
  for (let index = 0; index < 32; index++) {
    await venue.gateway.sendSignal("SIGTERM");
    await venue.startGateway();
    const client = new FixClient(venue);
    let received = "";
    client.socket.on("data", (data) => (received += `${data}`.replaceAll("\x01", "|")));
    client.socket.cork();
    client.sendMessage("A", `141=Y|98=0|108=30|554=${client.token}`);
    client.sendMessage("D", `11=${index}|55=BTC-USD|54=2|40=2|44=100|38=1`);
    client.sendMessage("H", `11=${index}|790=${index}|55=BTC-USD|54=2`);
    client.socket.uncork();
    const findReport = () =>
      received.split("8=FIX").find((text) => text.includes(`|790=${index}|`));
    assert.match(await waitUntil(findReport), /\|39=[A0]\|/);
    client.socket.destroy();
  }
});

test("a target that the gateway has not read is checked like a known one", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  const client = new FixClient(lagging);
  await client.assertLogon("141=Y", "35=A");
  lagging.proxy.setState("stalled");
  await venue.placeOrder("ask", "sell", "100", "1");
  client.sendMessage("F", "11=cancel|41=ask|37=0-1|55=BTC-USD|54=2");
  await client.assertExchange("1", "112=queued", "35=0");
  lagging.proxy.setState("open");
  await client.assertAnswers("35=9|39=0");

  await venue.placeOrder("bid", "buy", "100", "1");
  await lagging.sendRequest(SELLER, "GET", "orders");
  await client.assertExchange("G", "11=late|41=ask|55=BTC-USD|54=2|40=2|44=101|38=5", "35=9|102=0");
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

test("unknown_order with a pair is final on every gateway", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  const stream = await lagging.openStream(SELLER);
  await lagging.placeOrder("first", "sell", "100", "1");
  lagging.proxy.setState("stalled");
  stream.sendCall("place_order", createOrder("ask", "sell", "100", "1"));
  const id = stream.sendCall("cancel_order", { client_order_id: "cancel" }, "client:ask");
  await waitUntilQueued(stream);
  const cancelOrder = (id) =>
    venue.sendRequest(SELLER, "DELETE", `orders/client:ask?client_order_id=${id}&pair=BTC-USD`);
  const { error } = await cancelOrder("cancel");
  assertIncludes(error, { code: "unknown_order", duplicate: undefined });
  await venue.verifyReceipt(SELLER, error.receipt_id);
  lagging.proxy.setState("open");
  const repetition = { error: { ...error, duplicate: true } };
  assertIncludes(await waitForAnswers(stream, [id]), [repetition]);
  assertIncludes(await cancelOrder("cancel"), repetition);
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:ask"), { status: "open" });
  assertIncludes(await cancelOrder("next"), { order: { status: "cancelled" } });
});

for (const [code, call] of [
  ["overloaded", ["place_order", createOrder("ask", "sell", "100", "1")]],
  ["unknown_order", ["cancel_order", { client_order_id: "cancel" }, "client:target"]],
])
  test(`${code} covers an earlier attempt on another gateway`, async (context) => {
    const venue = await Venue.start(context, applySettings({ request_timeout_ms: 8000 }));
    const lagging = await addProxiedGateway(context, venue);
    const limited = await venue.addGateway(context, applySettings({ max_requests_per_second: 1 }));
    const [first, second] = [await lagging.openStream(SELLER), await limited.openStream(SELLER)];
    const sendAsk = (stream, id) =>
      stream.sendCall("place_order", createOrder(id, "sell", "100", "1"));
    await waitUntil(async () => (await lagging.placeOrder("first", "sell", "100", "1")).order);
    lagging.proxy.setState("stalled");
    sendAsk(first, "target");
    const firstId = first.sendCall(...call);
    await waitUntilQueued(first);
    ["a", "b"].forEach((id) => sendAsk(second, id));
    assertIncludes(await second.callMethod(...call), { error: { code } });
    lagging.proxy.setState("open");
    const [{ error }] = await waitForAnswers(first, [firstId]);
    assert.match(`${error?.code}`, /^(not_executed|unknown)$/);
    await waitUntil(async () => (await lagging.placeOrder("target", "sell", "100", "1")).order);
    assertIncludes(await first.callMethod(...call), { result: { duplicate: false } });
  });

test("an order that FIX reports as Expired executes only if it is sent again", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  const settings = applySettings({ request_timeout_ms: 4000 });
  const proxied = await addProxiedGateway(context, venue, settings);
  await waitUntil(async () => (await proxied.sendRequest(SELLER, "GET", "orders")).orders);
  const client = new FixClient(proxied);
  await client.assertLogon("141=Y", "35=A");
  let received = "";
  client.socket.on("data", (data) => (received += `${data}`.replaceAll("\x01", "|")));
  const listStatuses = () =>
    [...received.matchAll(/\|150=([^A])\|.*?\b39=(\w)/g)].map((match) => match[1] + match[2]);
  const pairs = ["BTC-USD", "SOL-USD"];
  proxied.proxy.setState("stalled");
  for (const pair of pairs) client.sendMessage("D", `11=${pair}|55=${pair}|54=2|40=2|44=100|38=1`);
  await sleep(4500);
  proxied.proxy.setState("open");
  await waitUntil(() => listStatuses().length >= 2);
  assert.deepEqual(listStatuses(), ["CC", "CC"]);
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders"), { orders: [] });
  for (const pair of pairs)
    assertIncludes(await venue.placeOrder(pair, "sell", "100", "1", { pair }), {
      duplicate: false,
    });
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

test("a timed-out change of a filled order is reported as pending", async (context) => {
  const direct = await Venue.start(context);
  await direct.placeOrder("ask", "sell", "100", "1");
  await direct.placeOrder("bid", "buy", "100", "1");
  const venue = await addProxiedGateway(
    context,
    direct,
    applySettings({ request_timeout_ms: 1000 }),
  );
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders")).orders);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  venue.proxy.setState("closed");
  const target = "41=ask|55=BTC-USD|54=2";
  await client.assertExchange("F", `11=cancel|${target}`, "150=6|39=2");
  await client.assertExchange("G", `11=replace|${target}|40=2|44=101|38=5`, "150=E|39=2");
});

/** A definite answer holds for every attempt, on every gateway. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FixClient } from "./fix_client.js";
import { SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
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

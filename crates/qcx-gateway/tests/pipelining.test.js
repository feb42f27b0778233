/** Requests wait for no earlier receipt, and what they assume is checked where they execute. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { addProxiedGateway, waitForAnswers, waitUntilQueued } from "./proxy.js";
import { applySettings } from "./settings.js";

const pair = "BTC-USD";

async function startGateways(context) {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  await waitUntil(async () => (await lagging.placeOrder("first", "sell", "100", "1")).order);
  return { venue, lagging, stream: await lagging.openStream(SELLER) };
}

const parseFeedIndex = (receiptId) => Number(receiptId.split("-")[1]);

test("unknown_order is never certified after its target has executed", async (context) => {
  const { venue, lagging, stream } = await startGateways(context);
  // The target executes on the other gateway after this many of the change's round trips.
  for (const roundTripCount of [0, 1, 2]) {
    const [target, id] = [`target-${roundTripCount}`, `cancel-${roundTripCount}`];
    lagging.proxy.setState("requests-stalled");
    const call = stream.sendCall("cancel_order", { client_order_id: id, pair }, `client:${target}`);
    await waitUntilQueued(stream);
    let stepCount = 0;
    if (roundTripCount > 0)
      await lagging.proxy.alternateUntil(() => ++stepCount === 2 * roundTripCount);
    const placed = await venue.placeOrder(target, "sell", "100", "1");
    lagging.proxy.setState("open");
    const [{ result, error }] = await waitForAnswers(stream, [call]);
    if (result) assertIncludes(result, { order: { status: "cancelled" } });
    else {
      assertIncludes(error, { code: "unknown_order" });
      assert(
        parseFeedIndex(error.receipt_id) < parseFeedIndex(placed.receipt_id),
        `unknown_order at ${error.receipt_id} denies the open order of ${placed.receipt_id}`,
      );
    }
  }
});

test("orders and their changes execute in call order without any receipt", async (context) => {
  const { venue, lagging, stream } = await startGateways(context);
  lagging.proxy.setState("replies-stalled");
  const ids = [stream.sendCall("place_order", createOrder("0", "sell", "100", "1"))];
  for (let index = 1; index <= 5; index++) {
    await waitUntilQueued(stream);
    const params = { client_order_id: `${index}`, price: `${100 + index}`, quantity: "1" };
    ids.push(stream.sendCall("replace_order", params, `client:${index - 1}`));
  }
  const readLast = () => venue.sendRequest(SELLER, "GET", "orders/client:5");
  await waitUntil(async () => (await readLast()).status === "open");
  lagging.proxy.setState("open");
  for (const answer of await waitForAnswers(stream, ids))
    assertIncludes(answer, { result: { duplicate: false } });
});

test("a skipped event's successors execute after it, on the order that did execute", async (context) => {
  const { venue, lagging, stream } = await startGateways(context);
  lagging.proxy.setState("stalled");
  const { order } = await venue.placeOrder("ask", "sell", "100", "1");
  const ids = [];
  for (const call of [
    ["place_order", createOrder("ask", "sell", "100", "1")],
    ["cancel_order", { client_order_id: "cancel", pair }, "client:ask"],
    ["place_order", createOrder("last", "sell", "100", "1")],
  ]) {
    ids.push(stream.sendCall(...call));
    await waitUntilQueued(stream);
  }
  lagging.proxy.setState("open");
  const results = (await waitForAnswers(stream, ids)).map((answer) => answer.result);
  assertIncludes(results, [
    { duplicate: true },
    { order: { order_id: order.order_id, status: "cancelled" } },
    { order: { status: "open" } },
  ]);
  assert(parseFeedIndex(results[1].receipt_id) <= parseFeedIndex(results[2].receipt_id));
});

test("unknown_order without a pair does not wait for the timeout", async (context) => {
  const timeoutMs = 600_000;
  const venue = await Venue.start(context, applySettings({ request_timeout_ms: timeoutMs }));
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  const stream = await venue.openStream(SELLER);
  const cancel = () => stream.callMethod("cancel_order", { client_order_id: "c" }, "client:ask");
  assertIncludes(await cancel(), { error: { code: "unknown_order" } });
  await venue.placeOrder("ask", "sell", "100", "1", { pair: "SOL-USD" });
  assertIncludes(await cancel(), { result: { order: { status: "cancelled" } } });
});

test("a repetition may write the pair in another letter case", async (context) => {
  const venue = await Venue.start(context);
  const answers = [];
  for (const name of ["btc-usd", pair, "Btc-Usd"])
    answers.push(await venue.placeOrder("ask", "sell", "100", "1", { pair: name }));
  assertIncludes(answers, [{ duplicate: false }, { duplicate: true }, { duplicate: true }]);
});

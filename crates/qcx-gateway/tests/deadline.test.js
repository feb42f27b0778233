/** A request with a `deadline` never executes after it, and a later repetition learns its outcome. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { createClockWrapper } from "./clock.js";
import { SELLER, Venue, assertIncludes, createOrder } from "./harness.js";
import { testKnownIssue } from "./known_issues.js";
import { addProxiedGateway, waitForAnswers, waitUntilQueued } from "./proxy.js";

const EXCEEDED = { httpStatus: 410, error: { code: "deadline_exceeded" } };

async function createDeadline(venue, lifetimeMs) {
  const { time } = await venue.sendRequest(SELLER, "GET", "health");
  return new Date(Date.parse(time) + lifetimeMs).toISOString();
}

test("a request after its deadline gets its outcome or executes nothing", async (context) => {
  const venue = await Venue.start(context);
  const placeAsk = (id, deadline) => venue.placeOrder(id, "sell", "100", "2", { deadline });
  const [future, past] = [await createDeadline(venue, 50_000), await createDeadline(venue, -1)];
  const { receipt_id } = await placeAsk("ask", future);
  for (const deadline of [past, "0001-01-01T00:00:00Z", "9000-01-01T00:00:00Z", undefined])
    assertIncludes(await placeAsk("ask", deadline), { duplicate: true, receipt_id });
  const body = { client_order_id: "late", quantity: "1", deadline: past };
  for (const request of [
    ["POST", "orders", createOrder("late", "sell", "100", "1", { deadline: past })],
    ["POST", "orders/client:ask/replace", { ...body, price: "101" }],
    ["POST", "orders/client:ask/reduce", body],
    ["DELETE", `orders/client:ask?deadline=${past}`],
    ["DELETE", `orders?pair=BTC-USD&client_order_id=late&deadline=${past}`],
  ])
    assertIncludes(await venue.sendRequest(SELLER, ...request), EXCEEDED);
  assertIncludes(await placeAsk("late", "soon"), { httpStatus: 400 });
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders"), { orders: [{ receipt_id }] });
  assertIncludes(await placeAsk("late", future), { duplicate: false });
});

test("deadline_exceeded covers another gateway's attempt, and no other call", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  await lagging.placeOrder("first", "sell", "100", "1");
  const [stream, deadline] = [await lagging.openStream(SELLER), await createDeadline(venue, 2000)];
  lagging.proxy.setState("stalled");
  const ids = [
    stream.sendCall("place_order", createOrder("ask", "sell", "100", "1", { deadline })),
    stream.sendCall("place_order", createOrder("other", "sell", "100", "1")),
  ];
  await waitUntilQueued(stream);
  await new Promise((resolve) => setTimeout(resolve, Date.parse(deadline) - Date.now()));
  assertIncludes(await venue.placeOrder("ask", "sell", "100", "1", { deadline }), EXCEEDED);
  lagging.proxy.setState("open");
  assertIncludes(await waitForAnswers(stream, ids), [
    { error: EXCEEDED.error },
    { type: "result" },
  ]);
  assert.equal((await venue.sendRequest(SELLER, "GET", "orders")).orders.length, 2);
});

testKnownIssue(
  "deadline_exceeded covers a later attempt on a gateway whose clock is late",
  /^the order has executed after its deadline/,
  async (context) => {
    const venue = await Venue.start(context);
    const late = await venue.addGateway(context);
    await late.gateway.sendSignal("SIGKILL");
    await late.startGateway(...createClockWrapper("-600"));
    const deadline = await createDeadline(venue, -1);
    assertIncludes(await venue.placeOrder("ask", "sell", "100", "1", { deadline }), EXCEEDED);
    // After this read, the gateway has the fence, which would otherwise end the attempt.
    await late.sendRequest(SELLER, "GET", "orders");
    const { order } = await late.placeOrder("ask", "sell", "100", "1", { deadline });
    assert(!order, "the order has executed after its deadline");
  },
);

test("no request executes without a field that is in its wrong part", async (context) => {
  const venue = await Venue.start(context);
  await venue.placeOrder("ask", "sell", "100", "1");
  const [stream, deadline] = [await venue.openStream(SELLER), await createDeadline(venue, -1)];
  for (const request of [
    ["POST", `orders?deadline=${deadline}`, createOrder("late", "sell", "100", "1")],
    ["DELETE", "orders/client:ask", { deadline }],
  ])
    assertIncludes(await venue.sendRequest(SELLER, ...request), { httpStatus: 400 });
  const fields = [{ pair: "ETH-USD" }, { order: "client:other" }];
  for (const [id, field] of fields.entries())
    stream.socket.send(JSON.stringify({ id, method: "cancel_all_orders", ...field }));
  const refusal = { error: { code: "invalid_request" } };
  assertIncludes(await waitForAnswers(stream, [0, 1]), [refusal, refusal]);
  assert.equal((await venue.sendRequest(SELLER, "GET", "orders")).orders.length, 1);
});

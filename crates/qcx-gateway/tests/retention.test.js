import assert from "node:assert/strict";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { testKnownIssue } from "./known_issues.js";

function startVenue(context) {
  return Venue.start(context, (config) =>
    config.replace(/history_retention_s.*/, "history_retention_s = 1"),
  );
}

test("a pruned request keeps its outcome, its open order and its receipt", async (context) => {
  const venue = await startVenue(context);
  await venue.placeOrder("ask", "sell", "100", "3");
  const original = await venue.placeOrder("bid", "buy", "100", "1");
  const { order, receipt_id } = original;
  await venue.waitUntilPruned();
  const repeatBid = () => venue.placeOrder("bid", "buy", "100", "1");
  for (const isRestarted of [false, true]) {
    if (isRestarted) {
      await venue.gateway.sendSignal("SIGKILL");
      await venue.startGateway();
    }
    assert.deepEqual(await repeatBid(), { ...original, duplicate: true });
    assertIncludes(await venue.placeOrder("bid", "buy", "100", "2"), { httpStatus: 409 });
  }
  await waitUntil(
    async () => (await venue.sendRequest(BUYER, "GET", `orders/${order.order_id}`)).error,
  );
  for (const method of ["GET", "DELETE"]) {
    const sendRequest = (id) => venue.sendRequest(BUYER, method, `orders/${id}`);
    assertIncludes(await sendRequest(order.order_id), { error: { code: "expired" } });
    assertIncludes(await sendRequest(`${order.order_id}0`), { error: { code: "unknown_order" } });
  }
  assertIncludes(await venue.sendRequest(BUYER, "GET", "orders/client:bid"), {
    error: { code: "expired", receipt_id },
  });
  await venue.verifyReceipt(BUYER, receipt_id);

  const stream = await venue.openStream(BUYER);
  const params = { channel: "account", after: { 0: 0 } };
  const error = await waitUntil(async () => (await stream.callMethod("subscribe", params)).error);
  assert.match(error.message, /pruned the updates of shard 0/);
  const { result } = await stream.callMethod("subscribe", { ...params, skip_pruned: true });
  assert(result.after[0] > 0);
  assertIncludes(await venue.sendRequest(SELLER, "DELETE", "orders/client:ask"), {
    order: { status: "cancelled", filled_quantity: "1" },
  });
});

test("each kind of request gets its outcome after the retention period", async (context) => {
  const venue = await startVenue(context);
  await venue.placeOrder("bid", "buy", "99", "1");
  const requests = [
    ["POST", "orders", createOrder("ask", "sell", "100", "3")],
    ["POST", "orders", createOrder("rejected", "sell", "100", "1000")],
    ["POST", "orders/client:ask/replace", { client_order_id: "new", price: "99", quantity: "3" }],
    ["DELETE", "orders/client:new?client_order_id=cancel"],
    ["DELETE", "orders/client:absent?client_order_id=absent-cancel&pair=BTC-USD"],
    ["DELETE", "orders?client_order_id=all&pair=BTC-USD"],
  ];
  const originals = [];
  for (const request of requests) originals.push(await venue.sendRequest(SELLER, ...request));
  await venue.waitUntilPruned();
  for (const [index, request] of requests.entries()) {
    const original = originals[index];
    const expected = original.error
      ? { ...original, error: { ...original.error, duplicate: true } }
      : { ...original, duplicate: true, ...(request[1].includes("client:") && { order: null }) };
    assert.deepEqual(await venue.sendRequest(SELLER, ...request), expected);
  }
});

test("a repeated FIX replace whose outcome is pruned does not deny its order", async (context) => {
  const venue = await startVenue(context);
  const client = new FixClient(venue);
  const terms = "55=BTC-USD|54=2|40=2|44=100|38=1";
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("D", `11=old|${terms}`, "150=0");
  await client.assertExchange("G", `11=new|41=old|${terms}`, "150=5");
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders/client:old")).error);
  await venue.waitUntilPruned();
  await client.assertExchange("G", `11=new|41=old|${terms}`, "35=j|380=0");
});

test("a repeated FIX order or cancel whose order is pruned is not rejected", async (context) => {
  const venue = await startVenue(context);
  const client = new FixClient(venue);
  const order = ["D", "11=ask|55=BTC-USD|54=2|40=2|44=100|38=2"];
  const cancellation = ["F", "11=cancel|41=ask|55=BTC-USD|54=2"];
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange(...order, "150=0");
  await venue.placeOrder("bid", "buy", "100", "1");
  await client.assertAnswers("150=F");
  await client.assertExchange(...cancellation, "150=4");
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders/client:ask")).error);
  await venue.waitUntilPruned();
  for (const request of [order, cancellation])
    await client.assertExchange(...request, "35=j|380=0");
});

testKnownIssue(
  "a repeated FIX order gets its outcome after the retention period",
  /^the repetition got a BusinessMessageReject/,
  async (context) => {
    const venue = await startVenue(context);
    const client = new FixClient(venue);
    const order = ["D", "11=ask|55=BTC-USD|54=2|40=2|44=100|38=1"];
    await client.assertLogon("141=Y", "35=A");
    await client.assertExchange(...order, "150=0");
    await venue.placeOrder("bid", "buy", "100", "1");
    await client.assertAnswers("150=F");
    const readOrder = () => venue.sendRequest(SELLER, "GET", "orders/client:ask");
    await waitUntil(async () => (await readOrder()).error);
    await venue.waitUntilPruned();
    const [answer] = await client.assertExchange(...order, `56=account-${SELLER}`);
    assert.notEqual(answer[35], "j", "the repetition got a BusinessMessageReject");
    assertIncludes(answer, { 35: "8", 11: "ask", 39: "2" });
  },
);

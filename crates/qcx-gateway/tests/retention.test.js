import assert from "node:assert/strict";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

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

test("each repeated FIX request gets its outcome after the retention period", async (context) => {
  const venue = await startVenue(context);
  const client = new FixClient(venue);
  const formatTerms = (quantity, price) => `55=BTC-USD|54=2|40=2|44=${price}|38=${quantity}`;
  const requests = [
    ["D", `11=filled|${formatTerms(1, 100)}`, "150=0", "150=I|39=2|14=1|6=100"],
    ["D", `11=old|${formatTerms(2, 101)}`, "150=0", "150=I|39=4|14=0"],
    ["G", `11=new|41=old|${formatTerms(2, 102)}`, "150=5", "150=I|39=4|14=1|6=102"],
    ["D", `11=rejected|${formatTerms(1000, 103)}`, "150=8", "150=I|39=8|103=3"],
    ["F", "11=cancel|41=new|55=BTC-USD|54=2", "150=4", "150=I|39=4|14=1"],
    ["F", "11=cancel-rest|41=rest|55=BTC-USD|54=2", "150=4", "150=I|39=4|14=0"],
    ["q", "11=all|530=1|55=BTC-USD", "35=r|533=0", "35=r|533=0"],
  ];
  await venue.placeOrder("rest", "sell", "200", "1");
  await client.assertLogon("141=Y", "35=A");
  for (const [type, fields, answer] of requests) {
    await client.assertExchange(type, fields, answer);
    if (type !== "G") continue;
    await venue.placeOrder("bid", "buy", "102", "2");
    await client.assertAnswers("150=F", "150=F");
  }
  await venue.waitUntilPruned();
  for (const [type, fields, , answer] of requests)
    await client.assertExchange(type, fields, answer);
  await client.assertExchange("D", `11=filled|${formatTerms(2, 100)}`, "150=8|103=6");
});

test("a FIX repetition whose order is pruned is not rejected", async (context) => {
  const venue = await startVenue(context);
  // Only the orders of other protocols are pruned.
  await venue.placeOrder("old", "sell", "100", "1");
  await venue.sendRequest(SELLER, "DELETE", "orders/client:old?client_order_id=cancel");
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders/client:old")).error);
  await venue.waitUntilPruned();
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("D", "11=old|55=BTC-USD|54=2|40=2|44=100|38=1", "35=j|380=0");
  await client.assertExchange("F", "11=cancel|41=old|55=BTC-USD|54=2", "35=j|380=0");
});

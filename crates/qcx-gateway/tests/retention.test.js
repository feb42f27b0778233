import assert from "node:assert/strict";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";

function startVenue(context) {
  return Venue.start(context, (config) =>
    config.replace(/history_retention_s.*/, "history_retention_s = 1"),
  );
}

test("a pruned request is refused, and its open order and receipt remain", async (context) => {
  const venue = await startVenue(context);
  await venue.placeOrder("ask", "sell", "100", "3");
  const { order, receipt_id } = await venue.placeOrder("bid", "buy", "100", "1");
  const repeatBid = () => venue.placeOrder("bid", "buy", "100", "1");
  for (const isRestarted of [false, true]) {
    if (isRestarted) {
      await venue.gateway.sendSignal("SIGKILL");
      await venue.startGateway();
    }
    const error = await waitUntil(async () => (await repeatBid()).error);
    assertIncludes(error, { code: "expired", receipt_id });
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

test("a repeated FIX replace whose outcome is pruned does not deny its order", async (context) => {
  const venue = await startVenue(context);
  const client = new FixClient(venue);
  const terms = "55=BTC-USD|54=2|40=2|44=100|38=1";
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("D", `11=old|${terms}`, "150=0");
  await client.assertExchange("G", `11=new|41=old|${terms}`, "150=5");
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders/client:old")).error);
  await waitUntil(async () => (await venue.placeOrder("new", "sell", "1", "1")).httpStatus === 410);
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
  for (const id of ["ask", "cancel"])
    await waitUntil(async () => (await venue.placeOrder(id, "sell", "1", "1")).httpStatus === 410);
  for (const request of [order, cancellation])
    await client.assertExchange(...request, "35=j|380=0");
});

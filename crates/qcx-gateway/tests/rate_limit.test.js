import assert from "node:assert/strict";
import { test } from "node:test";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

test("a client above its rate limit can still cancel and repeat a request", async (context) => {
  const venue = await Venue.start(context, (config) =>
    config
      .replace(/request_timeout_ms.*/, "request_timeout_ms = 5000")
      .replace(/max_requests_per_second.*/, "max_requests_per_second = 1"),
  );
  const placeOrder = (id) => venue.placeOrder(id, "sell", "100", "0.01");
  const [{ order }, stream] = [await placeOrder("first"), await venue.openStream(SELLER)];
  let index = 0;
  for (const sendRequest of [
    () => placeOrder(`${++index}`),
    () => venue.sendRequest(SELLER, "GET", "balances"),
    () => stream.callMethod("place_order", createOrder(`${++index}`, "sell", "100", "0.01")),
    () => stream.callMethod("subscribe", { channel: "bbo", pair: "BTC-USD" }),
  ]) {
    const error = await waitUntil(async () => (await sendRequest()).error);
    assert.equal(error.code, "overloaded");
    assert.match(error.message, /max_requests_per_second = 1/);
  }
  assertIncludes(await placeOrder("first"), { order, duplicate: true });
  assertIncludes(await venue.sendRequest(SELLER, "DELETE", "orders/client:first"), {
    order: { status: "cancelled" },
  });
  assertIncludes(await venue.sendRequest(BUYER, "GET", "balances"), { httpStatus: 200 });
});

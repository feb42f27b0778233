import { test } from "node:test";
import { BUYER, SELLER, Venue, assertIncludes, createOrder } from "./harness.js";
import { Initiator } from "./initiator.js";

test("a buy sized in the quote asset, and a replace that a fill rejects", async (context) => {
  const venue = await Venue.start(context);
  const createBuy = (id, quote_amount, options) =>
    createOrder(id, "buy", undefined, undefined, { type: "market", quote_amount, ...options });
  const sendBuy = (...terms) => venue.sendRequest(BUYER, "POST", "orders", createBuy(...terms));
  assertIncludes(await sendBuy("empty", "50"), { error: { reason: "insufficient_liquidity" } });
  await venue.placeOrder("low", "sell", "100", "1");
  await venue.placeOrder("high", "sell", "200", "2");
  for (const options of [{ quantity: "1" }, { side: "sell" }, { type: "limit", price: "1" }]) {
    assertIncludes(await sendBuy("invalid", "50", options), { httpStatus: 400 });
  }
  for (const duplicate of [false, true]) {
    assertIncludes(await sendBuy("rest", "200"), {
      order: { status: "filled", quantity: "1.5", filled_value: "200", quote_amount: "200" },
      duplicate,
    });
  }

  const replaceAsk = (expected_open_quantity) =>
    venue.sendRequest(SELLER, "POST", "orders/client:high/replace", {
      client_order_id: `replace-${expected_open_quantity}`,
      price: "400",
      quantity: "1",
      expected_open_quantity,
    });
  assertIncludes(await replaceAsk("2"), { error: { reason: "target_changed" } });
  assertIncludes(await replaceAsk("1.5"), { order: { price: "400", open_quantity: "1" } });

  const session = await new Initiator(context, venue, BUYER).waitForLogon();
  const order = "35=D|11=fix|55=BTC-USD|54=1|40=1|152=100";
  await session.assertExchange(`${order}|38=1`, "35=3|371=152");
  const [, fill] = await session.assertExchange(order, "150=0", "150=F|39=2|32=0.25|152=100");
  assertIncludes(await venue.sendRequest(SELLER, "GET", "fills?limit=1"), {
    fills: [{ trade_id: fill[376] }],
  });

  const stream = await venue.openStream(BUYER);
  assertIncludes(await stream.callMethod("place_order", createBuy("websocket", "800")), {
    result: { order: { status: "cancelled", quantity: "2", filled_quantity: "0.75" } },
  });
});

/** Stop orders and brackets, at each interface of the gateway. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { openConsole } from "./browser.js";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";

test("stop orders", async (context) => {
  const venue = await Venue.start(context);
  let tradeCount = 0;
  /** Trades one lot at `price`, and leaves a bid of `bidQuantity` there. */
  const trade = async (price, bidQuantity = 0) => {
    tradeCount += 1;
    await venue.placeOrder(`bid-${tradeCount}`, "buy", price, `${1 + bidQuantity}`);
    await venue.placeOrder(`ask-${tradeCount}`, "sell", price, "1");
  };
  const placeStop = (id, price, fields) =>
    venue.placeOrder(id, "sell", price, "2", {
      type: price ? "stop_limit" : "stop_market",
      ...fields,
    });
  const getOrder = (id) => venue.sendRequest(SELLER, "GET", `orders/client:${id}`);
  await trade("100");

  await context.test("invalid terms are refused", async () => {
    for (const fields of [
      {},
      { stop_price: "90.001" },
      { take_profit_price: "110" },
      { type: "limit", stop_price: "90" },
      { type: "stop_market", stop_price: "90" },
    ])
      assertIncludes(await placeStop("invalid", "89", fields), {
        error: { code: "invalid_request" },
      });
    assertIncludes(await placeStop("reached", "89", { stop_price: "100" }), {
      error: { reason: "would_trigger" },
    });
    assertIncludes(
      await placeStop("inverted", "89", { stop_price: "90", take_profit_price: "80" }),
      {
        error: { reason: "invalid_take_profit" },
      },
    );
  });

  await context.test(
    "a replace keeps the prices that it omits, and the trigger is reported",
    async () => {
      const stream = await venue.openStream(SELLER);
      await stream.callMethod("subscribe", { channel: "account" });
      const terms = { stop_price: "90", take_profit_price: "110" };
      const order = {
        type: "stop_market",
        price: null,
        status: "open",
        triggered_at: null,
        ...terms,
      };
      assertIncludes(await placeStop("bracket", undefined, terms), { order });
      assertIncludes(await placeStop("bracket", undefined, terms), { order, duplicate: true });
      assertIncludes(await placeStop("bracket", undefined, { stop_price: "90" }), {
        error: { code: "client_order_id_conflict" },
      });
      const body = { client_order_id: "moved", stop_price: "95", quantity: "3" };
      assertIncludes(
        await venue.sendRequest(SELLER, "POST", "orders/client:bracket/replace", body),
        {
          order: { ...order, stop_price: "95", quantity: "3" },
        },
      );
      await venue.placeOrder("profit", "buy", "110", "1");
      await trade("95", 1);
      const closed = await getOrder("moved");
      assertIncludes(closed, { status: "cancelled", filled_quantity: "2", filled_value: "205" });
      assert.ok(closed.triggered_at);
      const listKinds = () =>
        stream
          .listMessages("account")
          .flatMap(({ reports }) => reports)
          .filter((report) => report.order?.client_order_id === "moved")
          .map(({ kind }) => kind);
      await waitUntil(() => listKinds().length >= 5, listKinds);
      assert.deepEqual(listKinds(), ["accepted", "fill", "triggered", "fill", "cancelled"]);
    },
  );

  await context.test("FIX reports a trigger, and a rejection at the trigger", async () => {
    const session = new FixClient(venue);
    await session.assertLogon("141=Y", "35=A");
    const terms = "55=BTC-USD|54=2|38=1";
    await session.assertExchange("D", `11=limit|${terms}|40=2|44=80|99=85`, "150=8|37=NONE");
    await session.assertExchange(
      "D",
      `11=first|${terms}|40=4|44=80|99=85`,
      "150=0|40=4|99=85|636=N",
    );
    await session.assertExchange(
      "G",
      `11=second|41=first|${terms}|40=3|99=90|7930=120`,
      "150=5|40=3|99=90|636=Y",
    );
    await session.assertExchange("D", `11=killed|${terms}|40=4|44=91|99=90|59=4`, "150=0");
    await trade("90", 1);
    await session.assertExchange(
      "H",
      `11=second|${terms}`,
      "150=D|11=second|58=triggered",
      "150=F|11=second|31=90|39=2",
      "150=D|11=killed|636=Y",
      "150=8|11=killed|39=8",
      "150=I|39=2",
    );
  });

  await context.test("the console places and lists a bracket", async (context) => {
    const { page, waitForText } = await openConsole(context, venue);
    await page.locator("#order-type").selectOption("stop_limit");
    await page.getByLabel("Buy", { exact: true }).check({ force: true });
    const values = { "stop-price": "150", "take-profit-price": "50", price: "151", quantity: "1" };
    for (const [id, value] of Object.entries(values)) await page.locator(`#${id}`).fill(value);
    await waitForText("#estimate", "at or above 150");
    await page.getByRole("button", { name: "Place order" }).click();
    await page.getByRole("button", { name: "Confirm" }).click();
    await waitForText("#open-orders", "at 151, stop 150, take-profit 50");
    await waitForText("#bids", "50.00");
  });

  await context.test("a stop-market buy is funded for its stop price plus 10%", async () => {
    const options = { pair: "SOL-USD", type: "stop_market", stop_price: "100", auto_fund: true };
    await venue.placeOrder("funded", "buy", undefined, "1", options);
    assertIncludes(await venue.sendRequest(BUYER, "GET", "balances?pair=SOL-USD"), {
      balances: [{ asset: "USD", available: "0", reserved: "110" }],
    });
  });
});

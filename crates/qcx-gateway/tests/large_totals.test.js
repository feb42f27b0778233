/** Totals and prices above 2^128 units of 10^-18, which is about 3.4 × 10^20, are exact. */

import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

const MARKETS = `pair,base,quote,tick_size,lot_size,shard
BTC-USD,BTC,USD,100,0.0001,0
PUP-USD,PUP,USD,0.000000000000000001,100,0`;
const PRICE = "0.000000000000000001";
const formatMultiple = (factor) => `${factor}${"0".repeat(20)}`;

test("values above the range of an amount are exact", async (context) => {
  const venue = await Venue.start(context, undefined, MARKETS);
  const readMarket = (target) => venue.sendRequest(BUYER, "GET", `markets/${target}`);
  const placeOrder = (account, id, side, options) => {
    const order = createOrder(id, side, PRICE, formatMultiple(2), { pair: "PUP-USD", ...options });
    return venue.sendRequest(account, "POST", "orders", order);
  };

  await context.test("in a price level", async () => {
    const stream = await venue.openStream(BUYER);
    await stream.callMethod("subscribe", { channel: "depth", pair: "PUP-USD" });
    for (const id of ["first", "second"]) await placeOrder(BUYER, id, "buy");
    const bids = [[PRICE, formatMultiple(4)]];
    assertIncludes(await readMarket("PUP-USD/book"), { bids });
    assertIncludes(await waitUntil(() => stream.listMessages("depth")[2]), { bids });
    await venue.sendRequest(BUYER, "DELETE", "orders?pair=PUP-USD");
  });

  await context.test("in candles, tickers and the totals of replaced orders", async () => {
    venue.runCommand(`deposit ${formatMultiple(2)} PUP -a ${SELLER}`);
    const replace = { price: PRICE, quantity: formatMultiple(3) };
    await placeOrder(BUYER, "bid", "buy", replace);
    await placeOrder(SELLER, "ask-1", "sell");
    venue.runCommand(`withdraw ${formatMultiple(2)} PUP --to wallet -a ${BUYER}`);
    venue.runCommand(`deposit ${formatMultiple(2)} PUP -a ${SELLER}`);
    const { order } = await venue.sendRequest(BUYER, "POST", "orders/client:bid/replace", {
      ...replace,
      client_order_id: "replaced",
    });
    await placeOrder(SELLER, "ask-2", "sell");
    const client = new FixClient(venue, BUYER);
    await client.assertLogon("141=Y", "35=A");
    await client.assertExchange(
      "H",
      "11=replaced|55=PUP-USD|54=1",
      `37=${order.order_id}|38=${formatMultiple(5)}|14=${formatMultiple(4)}|6=${PRICE}`,
    );
    const totals = { volume: formatMultiple(4), quote_volume: "400" };
    const { candles } = await readMarket("PUP-USD/candles?interval_seconds=86400");
    // The trades are in two candles if midnight lies between them.
    const half = { volume: formatMultiple(2) };
    assertIncludes(candles, candles.length === 1 ? [totals] : [half, half]);
    assertIncludes(await venue.sendRequest(BUYER, "GET", "tickers?pair=PUP-USD"), {
      tickers: [totals],
    });
  });
});

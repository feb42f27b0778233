/** Trading modes and the dynamic band, at each interface of the gateway. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openConsole } from "./browser.js";
import { FixClient } from "./fix_client.js";
import { SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";

const MARKETS = `pair,base,quote,tick_size,lot_size,shard,band_percent
BTC-USD,BTC,USD,0.01,0.0001,0,10
`;

test("price protection", async (context) => {
  const venue = await Venue.start(context, undefined, MARKETS);
  venue.runCommand("admin set-protection BTC-USD --band-window 24h");
  const session = new FixClient(venue);
  await session.assertLogon("141=Y", "35=A");
  const sellAtMarket = (id) => venue.placeOrder(id, "sell", undefined, "5", { type: "market" });
  const createFixSale = (id) => `11=${id}|55=BTC-USD|54=2|40=1|38=5`;
  await venue.placeOrder("low", "buy", "0.01", "100");

  await context.test("a market order stops at the band", async () => {
    await venue.placeOrder("first", "buy", "100", "1");
    const order = { status: "cancelled", filled_quantity: "1", removal_cause: "dynamic_band" };
    assertIncludes(await sellAtMarket("rest"), { order });
    assertIncludes(await sellAtMarket("rest"), { order, duplicate: true });
    assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:rest"), order);
    assertIncludes(await sellAtMarket("beyond"), { error: { reason: "outside_dynamic_band" } });
    assertIncludes(await venue.sendRequest(SELLER, "GET", "markets"), {
      markets: [{ mode: "normal", band_ppm: 100_000, dynamic_band: ["90", "110"] }],
    });
    await venue.placeOrder("second", "buy", "100", "1");
    const reports = ["150=0", "150=F|31=100", "150=4|14=1|58=dynamic_band"];
    await session.assertExchange("D", createFixSale("fix"), ...reports);
  });

  await context.test("the console shows the band and the mode", async (context) => {
    await venue.placeOrder("third", "buy", "100", "1");
    const { page, placeOrder, waitForText } = await openConsole(context, venue);
    await waitForText("#dynamic-band", "90.00 to 110.00");
    await waitForText("#bids", "100.00");
    await placeOrder("Sell", null, "5");
    await page.getByRole("button", { name: "Confirm" }).click();
    await waitForText("#ticket-result", "cancelled at the price band");
    venue.runCommand("admin set-protection BTC-USD --mode limit-only");
    await waitForText("#market-rules", "Limit only");
  });

  await context.test("each change of the status arrives, also across a tick change", async () => {
    await session.assertExchange("D", createFixSale("mode"), "150=8|103=11");
    const stream = await venue.openStream(SELLER);
    for (const channel of ["pair_status", "depth"])
      await stream.callMethod("subscribe", { channel, pair: "btc-usd" });
    await waitUntil(() => stream.listMessages("pair_status").length > 0);
    for (const command of [
      "halt",
      "set-protection BTC-USD --mode post-only",
      "resume",
      "set-tick-size BTC-USD 1",
      "set-protection BTC-USD --mode normal",
    ])
      venue.runCommand(`admin ${command}`);
    const expected = [
      "open limit_only",
      "halted limit_only",
      "halted post_only",
      "open post_only",
      "halted post_only",
      "open post_only",
      "open normal",
    ];
    const listStatuses = () =>
      stream
        .listMessages("pair_status")
        .flatMap(({ statuses }) => statuses.map(({ status, mode }) => `${status} ${mode}`));
    await waitUntil(() => listStatuses().length >= expected.length, listStatuses);
    assert.deepEqual(listStatuses(), expected);
    // The snapshot, and the removal of the bid by the tick change.
    assert.equal(stream.listMessages("depth").length, 2);
  });
});

test("the listed band follows the time in a shard without events", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand("admin set-protection BTC-USD --band-percent 10 --band-window 4s");
  for (const price of ["100", "110"]) await venue.placeOrder(`ask-${price}`, "sell", price, "1");
  await venue.placeOrder("sweep", "buy", "110", "2");
  await sleep(4500);
  assertIncludes(await venue.sendRequest(SELLER, "GET", "markets?pair=BTC-USD"), {
    markets: [{ dynamic_band: ["99", "121"] }],
  });
});

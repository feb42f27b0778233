/** Fee tiers and maker rebates, at each interface of the gateway. */

import { test } from "node:test";
import { openConsole } from "./browser.js";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes } from "./harness.js";

test("a maker's rebate is in its fills, its order and its FIX reports", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand("admin set-rules BTC-USD --maker-fee-ppm 100 --taker-fee-ppm 400");
  for (const account of [BUYER, SELLER])
    venue.runCommand(`admin set-fee-tier -a ${account} --maker-rebate-ppm 50 --taker-fee-ppm 200`);
  const read = (path) => venue.sendRequest(SELLER, "GET", path);
  assertIncludes(await read("account?pair=BTC-USD"), {
    shards: [{ fee_tier: { maker_fee_ppm: 0, taker_fee_ppm: 200, maker_rebate_ppm: 50 } }],
  });

  const session = new FixClient(venue);
  await session.assertLogon("141=Y", "35=A");
  await session.assertExchange("D", "11=ask|55=BTC-USD|54=2|40=2|38=2|44=1000", "150=0");
  assertIncludes(await venue.placeOrder("bid", "buy", "1000", "1"), {
    fills: [{ fee: "0.2", rebate: "0" }],
  });
  await session.assertExchange("H", "11=ask|55=BTC-USD|54=2", "150=F|12=-0.05|13=3", "150=I");
  assertIncludes(await read("orders/client:ask"), { fees: "0", rebates: "0.05" });
  assertIncludes(await read("fills"), { fills: [{ fee: "0", rebate: "0.05" }] });

  const { waitForText } = await openConsole(context, venue);
  await waitForText("#fee-tier", "maker rebate 0.005%, taker fee up to 0.02%");
});

test("only a client that may trade enters a shard to read its fee tier", async (context) => {
  const venue = await Venue.start(context);
  const reader = await venue.addGateway(context, (config) =>
    config.replaceAll("read_only = false", "read_only = true"),
  );
  const readAccount = (gateway) =>
    gateway.sendRequest(SELLER, "GET", "account?pair=SOL-USD&enter=true");
  assertIncludes(await readAccount(reader), { shards: [] });
  assertIncludes(await readAccount(venue), { shards: [{ shard: 1 }] });
});

/** FIX answers have the fields that the text of FIX 4.4 requires, with the order's values. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { BUYER, SELLER, Venue } from "./harness.js";
import { Initiator } from "./initiator.js";

const TARGET = "55=BTC-USD|54=2";
const EXPIRY = "59=6|126=22000101-00:00:00.250";

test("every report repeats the terms of its order", async (context) => {
  const venue = await Venue.start(context, (config) =>
    config.replace(/request_timeout_ms = \d+/, "request_timeout_ms = 4000"),
  );
  const client = await new Initiator(context, venue, SELLER).waitForLogon();
  const terms = `1=${SELLER}|${TARGET}|40=2|44=100|38=2|${EXPIRY}`;

  await context.test("from the order's acceptance to its cancellation", async () => {
    await client.assertExchange(`35=D|11=gtd|${terms}`, `150=0|${terms}`);
    await venue.placeOrder("bid", "buy", "100", "1");
    await client.assertExchange(null, `150=F|${terms}`);
    await client.assertExchange(`35=H|11=gtd|${TARGET}`, `150=I|${terms}`);
    await client.assertExchange(`35=G|11=new|41=gtd|${terms}`, `150=5|${terms}`);
    await client.assertExchange(`35=F|11=cancel|41=new|${TARGET}`, `150=4|${terms}`);
  });

  await context.test("with each time in force", async () => {
    for (const [index, [request, ...expected]] of [
      ["40=2|44=100", "150=0|59=1"],
      ["40=2|44=100|18=6", "150=0|59=1|18=6"],
      ["40=1", "150=0|59=3", "150=4|59=3"],
      ["40=2|44=100|59=4", "150=8|59=4"],
    ].entries())
      await client.assertExchange(`35=D|11=${index}|${TARGET}|38=1|${request}`, ...expected);
  });

  await context.test("if the gateway rejects the order", async () => {
    for (const [index, invalid] of [
      terms.replace("44=100", "44=100.001"),
      "55=NO-SUCH|54=1|40=1|152=50|59=3",
    ].entries())
      await client.assertExchange(`35=D|11=invalid-${index}|${invalid}`, `150=8|151=0|${invalid}`);
    await client.assertExchange(`35=H|11=missing|${TARGET}`, "150=I|39=8|38=0");
  });

  await context.test("in the rejections of other messages", async () => {
    await client.assertExchange("35=q|11=mass|530=1|55=NO-SUCH", "35=r|531=0|532=1");
    await client.assertExchange("35=q|11=gtd|530=1|55=BTC-USD", "35=r|531=0|532=0");
    await client.assertExchange("35=AF|584=all|585=7", "35=j|372=AF|380=3|379=all");
  });

  await context.test("while the order has no receipt", async () => {
    await venue.killNodes(0, 1);
    const pending = `37=NONE|151=2|${terms}`;
    client.child.stdin.write(`35=D|11=late|${terms}\n`);
    client.child.stdin.write(`35=G|11=amend|41=late|${TARGET}|40=2|44=101|38=3\n`);
    client.child.stdin.write(`35=F|11=stop|41=late|${TARGET}\n`);
    const answers = await client.assertExchange(null, pending, pending, pending);
    assert.deepEqual(answers.map((fields) => fields[150]).sort(), ["6", "A", "E"]);
  });
});

test("AvgPx keeps the digits of a small price", async (context) => {
  const markets = `pair,base,quote,tick_size,lot_size,shard
BTC-USD,BTC,USD,0.000000000000000001,1,0`;
  const venue = await Venue.start(context, undefined, markets);
  const [low, high] = ["0.000000000000000137", "0.000000000000000138"];
  await venue.placeOrder("low", "sell", low, "1");
  await venue.placeOrder("high", "sell", high, "2");
  const client = await new Initiator(context, venue, BUYER).waitForLogon();
  await client.assertExchange(
    "35=D|11=bid|55=BTC-USD|54=1|40=1|38=3",
    "150=0|6=0",
    `150=F|31=${low}|6=${low}`,
    `150=F|31=${high}|6=0.000000000000000137666666666666`,
  );
});

/** A gateway that has just started does not rely on the listings of the genesis file. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { placeAsk, startVenue } from "./cells.js";
import { FixClient } from "./fix_client.js";
import { SELLER, TIMEOUT_MS, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { addProxiedGateway, waitForAnswers, waitUntilQueued } from "./proxy.js";
import { applySettings } from "./settings.js";

test("a restarted gateway waits for the current listings", async (context) => {
  const direct = await Venue.start(context);
  direct.runCommand("admin set-tick-size BTC-USD 0.001");
  direct.runCommand("admin list-pair BTC ETH --shard 0 --tick-size 0.01 --lot-size 0.01");
  const addPublicListener = (config) => `${config}\n[public]\nlisten_address = "127.0.0.1:0"\n`;
  const venue = await addProxiedGateway(context, direct, addPublicListener);
  await venue.sendRequest(SELLER, "GET", "markets");
  await venue.placeOrder("earlier", "sell", "100", "1");
  // This request commits the store.
  await venue.sendRequest(SELLER, "GET", "fills");
  await venue.gateway.sendSignal("SIGKILL");
  venue.proxy.setState("stalled");
  await venue.startGateway();

  const targets = ["fills", "orders", "tickers", "markets"].map((name) => `${name}?pair=BTC-ETH`);
  const reads = [...targets, "markets/BTC-ETH/book"].map((target) =>
    venue.sendRequest(SELLER, "GET", target),
  );
  const stream = await venue.openStream(SELLER);
  const ids = [
    stream.sendCall("cancel_all_orders", { pair: "BTC-USD" }),
    stream.sendCall("place_order", createOrder("ask", "sell", "100.001", "1")),
    stream.sendCall("subscribe", { channel: "depth", pair: "btc-eth" }),
  ];
  await waitUntilQueued(stream);
  const readPublicBook = async (pair) =>
    (await fetch(`http://${venue.addresses.public_address}/v1/markets/${pair}/book`)).json();
  const publicAnswer = await readPublicBook("BTC-ETH");
  venue.proxy.setState("open");
  assertIncludes(await waitForAnswers(stream, ids), [
    { result: { cancelled_count: 1 } },
    { result: { order: { status: "open" } } },
    { type: "result" },
  ]);
  for (const read of reads) assertIncludes(await read, { httpStatus: 200 });
  assertIncludes(publicAnswer, { error: { code: "unavailable" } });
});

test("a FIX order whose listing cannot be read gets a final report", async (context) => {
  const direct = await Venue.start(context);
  const venue = await addProxiedGateway(
    context,
    direct,
    applySettings({ request_timeout_ms: 15_000 }),
  );
  await venue.placeOrder("earlier", "sell", "100", "1");
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  venue.proxy.setState("stalled");
  direct.runCommand("admin list-pair BTC ETH --shard 1 --tick-size 0.01 --lot-size 0.01");
  direct.runCommand(`deposit 2 BTC --shard 1 -a ${SELLER}`);
  await direct.placeOrder("executed", "sell", "100", "1", { pair: "BTC-ETH" });
  for (const id of ["executed", "unsent"])
    client.sendMessage("D", `11=${id}|55=BTC-ETH|54=2|40=2|44=100|38=1`);
  await client.assertExchange("1", "112=queued", "35=0");
  // Each read of the listings times out after 1.5 s.
  await sleep(4000);
  venue.proxy.setState("open");
  const reports = await client.assertAnswers("35=8", "35=8");
  const getStatus = (id) => reports.find((report) => report[11] === id)[39];
  const { status } = await direct.sendRequest(SELLER, "GET", "orders/client:unsent");
  assertIncludes(["executed", "unsent"].map(getStatus), ["0", status ? "0" : "C"]);
});

test("reads of unknown pairs cause no read at the venue", async (context) => {
  const venue = await addProxiedGateway(context, await Venue.start(context));
  await venue.sendRequest(SELLER, "GET", "orders");
  const [stream, callCount] = [await venue.openStream(SELLER), 4000];
  const startByteCount = venue.proxy.replyByteCount;
  const ids = Array.from({ length: callCount }, (_, index) =>
    stream.sendCall("subscribe", { channel: "bbo", pair: `X-${index}` }),
  );
  const answers = await waitForAnswers(stream, ids);
  const byteCount = venue.proxy.replyByteCount - startByteCount;
  context.diagnostic(`the nodes sent ${byteCount} bytes`);
  assert(byteCount < callCount * 100);
  assert(answers.every(({ error }) => error.code === "unknown_pair"));
});

test("a price is checked against the current tick size", async (context) => {
  const venue = await Venue.start(context);
  for (const tickSize of ["0.001", "0.0001", "0.00001"]) {
    venue.runCommand(`admin set-tick-size BTC-USD ${tickSize}`);
    assertIncludes(await venue.placeOrder(tickSize, "sell", `10${tickSize}`, "1"), {
      httpStatus: 200,
    });
  }
});

test("a mass cancel that reaches a replaced listing is rejected", async (context) => {
  const direct = await startVenue(context);
  const setTimeoutOption = (config) => config.replace("= 10000", `= ${TIMEOUT_MS}`);
  const venue = await addProxiedGateway(context, direct, setTimeoutOption, [0, 1, 2, 3]);
  for (const shard of [0, 1])
    assertIncludes(await placeAsk(venue, `ask-${shard}`, shard), { httpStatus: 200 });
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  venue.proxy.setState("stalled");
  client.sendMessage("q", "11=all|530=7");
  // All parts are sent together, so shard 0's part is then in the proxy.
  await waitUntil(
    async () =>
      (await direct.sendRequest(SELLER, "GET", "orders/client:ask-1")).status === "cancelled",
  );
  direct.runCommand("admin set-tick-size BTC-USD 1");
  direct.runCommand(`order sell 1 BTC-USD --price 100 -a ${SELLER}`);
  venue.proxy.setState("open");
  const [report] = await client.assertAnswers("35=r|531=0");
  assert.match(report[58], /BTC-USD: the pair has a new listing/);
  await client.assertExchange("q", "11=new|530=7", "35=r|531=7|533=1");
  await client.assertExchange("q", "11=all|530=7", `35=r|531=0|58=${report[58]}`);
});

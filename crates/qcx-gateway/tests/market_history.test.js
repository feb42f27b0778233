import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";

async function readHistory(venue) {
  const readMarket = (target) => venue.sendRequest(BUYER, "GET", `markets/BTC-USD/${target}`);
  const stream = await venue.openStream(BUYER);
  await stream.callMethod("subscribe", { channel: "trades", pair: "BTC-USD" });
  const snapshot = await waitUntil(() => stream.listMessages("trades")[0]);
  const { trades } = await readMarket("trades");
  assert.deepEqual(snapshot.trades, trades);
  return { trades, ...(await readMarket("candles?interval_seconds=3600")) };
}

test("trades and candles are the same after a restart and after a disk loss", async (context) => {
  const venue = await Venue.start(context);
  const executeTrade = async (price, quantity) => {
    await venue.placeOrder(`ask-${price}`, "sell", price, quantity);
    await venue.placeOrder(`bid-${price}`, "buy", price, quantity);
  };
  await executeTrade("100", "5");
  await venue.gateway.sendSignal("SIGKILL");
  await venue.startGateway();
  await executeTrade("90", "1");
  const history = await readHistory(venue);
  assertIncludes(history, { trades: [{ price: "90" }, { price: "100" }] });
  const hours = new Set(history.trades.map(({ time }) => new Date(time).getUTCHours()));
  const candles =
    hours.size === 1
      ? [{ open: "100", high: "100", low: "90", close: "90", volume: "6" }]
      : [{ volume: "5" }, { volume: "1" }];
  assertIncludes(history, { candles, complete_since: null });

  await venue.gateway.sendSignal("SIGKILL");
  fs.rmSync(venue.getPath("gateway/data"), { recursive: true });
  await venue.killNodes(0);
  await venue.startGateway();
  assert.deepEqual(await readHistory(venue), history);
});

test("a list of 1,000 trades is complete while more trades arrive", async (context) => {
  const venue = await Venue.start(context);
  await venue.placeOrder("ask", "sell", "100", "100");
  const stream = await venue.openStream(BUYER);
  let bidCount = 0;
  const placeBid = () =>
    stream.sendCall("place_order", createOrder(`${bidCount++}`, "buy", "100", "0.0001"));
  stream.socket.on("message", placeBid);
  for (let index = 0; index < 16; index++) placeBid();
  await waitUntil(() => stream.messages.length >= 1000);
  for (let count = 0; count < 100; count++) {
    const { trades } = await venue.sendRequest(BUYER, "GET", "markets/BTC-USD/trades?limit=1000");
    assert.equal(trades.length, 1000);
  }
  stream.socket.off("message", placeBid);
});

test("every interface gives a trade the time of its match, also under a later header", async (context) => {
  // Their cancellation has a nominal duration of 10 ms, and a shard lags from 8 ms on.
  const ORDER_COUNT = 50_000;
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 1000 ETH -a ${SELLER}`);
  await venue.placeOrder("bid", "buy", "100", "1");
  const stream = await venue.openStream(SELLER);
  for (let index = 0; index < ORDER_COUNT; index++)
    stream.sendCall(
      "place_order",
      createOrder(`${index}`, "sell", "100", "0.01", { pair: "ETH-USD" }),
    );
  await waitUntil(() => stream.messages.length === ORDER_COUNT);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  // The last two requests wait for the first and share a batch, whose work delays its header.
  client.socket.cork();
  client.sendMessage("D", "11=first|55=BTC-USD|54=2|40=2|44=200|38=1");
  client.sendMessage("q", "11=all|530=1|55=ETH-USD");
  client.sendMessage("D", "11=ask|55=BTC-USD|54=2|40=2|44=100|38=1");
  client.socket.uncork();
  // The cancelled orders belong to the WebSocket client, so the FIX session gets no reports of them.
  const answers = await client.assertAnswers("150=0", `533=${ORDER_COUNT}`, "150=0", "150=F");
  const { trades } = await venue.sendRequest(BUYER, "GET", "markets/BTC-USD/trades");
  const [{ time }] = trades;
  assert.equal(answers.at(-1)[60], time.slice(0, 23).replaceAll("-", "").replace("T", "-"));
  for (const account of [SELLER, BUYER]) {
    const page = await venue.sendRequest(account, "GET", `fills?start_time=${time}`);
    assertIncludes(page, { fills: [{ time }] });
    const receipt = await venue.verifyReceipt(account, page.fills[0].receipt_id);
    const headerTime = new Date(Number(BigInt(receipt.certificate.header.time) / 1_000_000n));
    assert(headerTime > new Date(time), `the header's time is ${headerTime.toISOString()}`);
    const earlier = await venue.sendRequest(
      account,
      "GET",
      `fills?end_time=${headerTime.toISOString()}`,
    );
    assert.deepEqual(earlier.fills, page.fills);
  }
});

test("a name that is listed again keeps its history only with the same assets", async (context) => {
  const venue = await Venue.start(context);
  const pair = "COIN";
  const readField = async (target, field) => (await venue.sendRequest(BUYER, "GET", target))[field];
  const listPair = async (base, quote) => {
    venue.runCommand(
      `admin list-pair ${base} ${quote} --name ${pair} --shard 0 --tick-size 1 --lot-size 1`,
    );
    await waitUntil(async () => {
      const [market] = (await readField(`markets?pair=${pair}`, "markets")) ?? [];
      return market?.is_delisted === false;
    });
  };
  const executeTrade = (price) => {
    venue.runCommand(`order sell 1 ${pair} --price ${price} -a ${SELLER}`);
    venue.runCommand(`order buy 1 ${pair} --price ${price} -a ${BUYER}`);
  };
  const assertPrices = async (expected) => {
    const candles = await readField(`markets/${pair}/candles?interval_seconds=60`, "candles");
    const trades = await readField(`markets/${pair}/trades`, "trades");
    const [{ last, volume }] = await readField(`tickers?pair=${pair}`, "tickers");
    const candleVolume = candles.reduce((sum, candle) => sum + Number(candle.volume), 0);
    assert.deepEqual(
      [trades.map(({ price }) => price), candleVolume, last, Number(volume)],
      [expected, expected.length, expected[0] ?? null, expected.length],
    );
  };
  for (const account of [BUYER, SELLER]) {
    for (const asset of ["BTC", "ETH", "USD"])
      venue.runCommand(`deposit 100 ${asset} --shard 0 -a ${account}`);
  }
  await listPair("BTC", "USD");
  executeTrade(1);
  for (const [base, quote, price, earlierPrices] of [
    ["BTC", "USD", "2", ["1"]],
    ["ETH", "USD", "3", []],
    ["ETH", "BTC", "4", []],
  ]) {
    venue.runCommand(`admin delist ${pair}`);
    await listPair(base, quote);
    await assertPrices(earlierPrices);
    executeTrade(price);
    await assertPrices([price, ...earlierPrices]);
  }
  await venue.gateway.sendSignal("SIGKILL");
  await venue.startGateway();
  await assertPrices(["4"]);
});

test("a ticker is no older than its request", async (context) => {
  const venue = await Venue.start(context);
  const other = await addProxiedGateway(context, venue);
  const readTickers = () => other.sendRequest(SELLER, "GET", "tickers?pair=BTC-USD");
  await readTickers();
  other.proxy.setState("stalled");
  await venue.placeOrder("ask", "sell", "100", "1");
  const answer = readTickers();
  await Promise.race([answer, sleep(300)]);
  other.proxy.setState("open");
  const { tickers, unavailable_shards } = await answer;
  if (unavailable_shards.length === 0) assertIncludes(tickers, [{ ask: ["100", "1"] }]);
});

/** The sampled channels, balances, and what a slow reader receives. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

const pair = "BTC-USD";

async function subscribeChannel(venue, params, account = BUYER) {
  const stream = await venue.openStream(account);
  assertIncludes(await stream.callMethod("subscribe", params), { type: "result" });
  await waitUntil(() => stream.listMessages(params.channel).length);
  return stream;
}

/** Returns the rows that result from the messages of a list channel. */
function collectRows(stream, channel, key) {
  const rows = new Map();
  for (const message of stream.listMessages(channel)) {
    if (message.type === "snapshot") rows.clear();
    for (const row of message[channel]) rows.set(row[key], row);
  }
  return [...rows.values()];
}

/** Waits until `getActual` returns the same as `readExpected`. */
async function waitForEquality(getActual, readExpected) {
  let texts;
  await waitUntil(
    async () => {
      texts = [await readExpected(), getActual()].map((value) => JSON.stringify(value, sortKeys));
      return texts[0] === texts[1];
    },
    () => texts.join(" != "),
  );
}

function sortKeys(_, value) {
  return value?.constructor === Object ? Object.fromEntries(Object.entries(value).sort()) : value;
}

/** Asserts that each message continues the previous one, or names the gap before it. */
function assertContinuity(messages) {
  assertIncludes(messages[0], { type: "snapshot", gap_after_sequence: undefined });
  messages.slice(1).forEach((message, index) => {
    const field = message.type === "update" ? "previous_sequence" : "gap_after_sequence";
    assert.equal(message[field], messages[index].sequence);
  });
}

test("the sampled channels and balances converge to the REST answers", async (context) => {
  const venue = await Venue.start(context);
  const readField = async (target, field) => (await venue.sendRequest(BUYER, "GET", target))[field];

  await context.test("depth has the best levels, at most once per interval", async () => {
    const params = { channel: "depth", pair, limit: 5, interval_ms: 250 };
    const startTime = performance.now();
    const stream = await subscribeChannel(venue, params);
    for (let price = 300; price > 260; price--)
      await venue.placeOrder(`ask-${price}`, "sell", `${price}`, "1");
    const { asks, sequence } = await venue.sendRequest(
      BUYER,
      "GET",
      `markets/${pair}/book?limit=5`,
    );
    await waitUntil(() => stream.listMessages("depth").at(-1).sequence === sequence);
    const messages = stream.listMessages("depth");
    assertIncludes(messages.at(-1), { type: "snapshot", pair, bids: [], asks });
    assert(Date.parse(messages.at(-1).time) > 0);
    assert(messages.length <= 1 + (performance.now() - startTime) / 250, `${messages.length}`);
    await sleep(600);
    assert.equal(stream.listMessages("depth").length, messages.length);
  });

  await context.test("an update of tickers or candles has only the changed rows", async () => {
    await venue.placeOrder("first", "buy", "261", "1");
    const tickers = await subscribeChannel(venue, { channel: "tickers" });
    const ticker = await subscribeChannel(venue, { channel: "tickers", pair: "btc-usd" });
    const candles = await subscribeChannel(venue, {
      channel: "candles",
      pair,
      interval_seconds: 1,
    });
    await sleep(1100);
    await venue.placeOrder("second", "buy", "262", "1");
    for (const [stream, channel, key, target] of [
      [tickers, "tickers", "pair", "tickers"],
      [ticker, "tickers", "pair", `tickers?pair=${pair}`],
      [candles, "candles", "time", `markets/${pair}/candles?interval_seconds=1`],
    ]) {
      await waitUntil(() =>
        collectRows(stream, channel, key).some((row) => (row.last ?? row.close) === "262"),
      );
      await waitForEquality(
        () => collectRows(stream, channel, key),
        () => readField(target, channel),
      );
    }
    assertIncludes(candles.messages.at(-1), {
      type: "update",
      pair,
      interval_seconds: 1,
      candles: [{ open: "262" }],
    });
  });

  await context.test("a change of a pair's status or rules is pushed", async () => {
    const stream = await subscribeChannel(venue, { channel: "markets" });
    for (const [option, expected] of [
      ["--status halted", { status: "halted" }],
      ["--status open", { status: "open" }],
      ["--taker-fee-ppm 77", { taker_fee_ppm: 77 }],
    ]) {
      const count = stream.messages.length;
      venue.runCommand(`admin set-rules ${pair} ${option}`);
      assertIncludes(await waitUntil(() => stream.messages[count]), {
        type: "update",
        markets: [{ pair, ...expected }],
      });
    }
    await waitForEquality(
      () => collectRows(stream, "markets", "pair"),
      () => readField("markets", "markets"),
    );
  });

  await context.test("balances follow orders, fills and a deposit in a new shard", async () => {
    const stream = await subscribeChannel(venue, { channel: "balances" });
    const listBalances = () => {
      const shards = [];
      for (const { shard, balances } of stream.listMessages("balances")) shards[shard] = balances;
      return shards.flat();
    };
    for (const changeBalances of [
      () => venue.placeOrder("resting", "buy", "200", "1"),
      () => venue.placeOrder("taker", "sell", "200", "0.5"),
      () => venue.runCommand(`deposit 5 SOL -a ${BUYER}`),
    ]) {
      await changeBalances();
      await waitForEquality(listBalances, () => readField("balances", "balances"));
    }
  });

  await context.test("invalid parameters are named", async () => {
    const stream = await venue.openStream(BUYER);
    for (const [params, expected] of [
      [{ channel: "depth", pair, limit: 0 }, /limit 0 is not one of/],
      [{ channel: "depth", pair, interval_ms: 7 }, /interval_ms 7 is not one of/],
      [{ channel: "candles", pair, interval_seconds: 2 }, /interval_seconds 2 is not one of/],
      [{ channel: "candles" }, /requires `pair`/],
      [{ channel: "trades", pair, limit: 5 }, /trades takes no `limit`/],
      [{ channel: "balances", pair }, /balances takes no `pair`/],
      [{ channel: "tickers", pair: "NO-PAIR" }, /NO-PAIR/],
      [{ channel: "markets", pair: "NO-PAIR" }, /NO-PAIR/],
    ])
      assert.match((await stream.callMethod("subscribe", params)).error.message, expected);
  });
});

test("a reader that has stalled skips to the newest state, and is told", async (context) => {
  const venue = await Venue.start(context);
  const channels = ["depth", "bbo", "orders", "trades"];
  const [current, stalled] = [await venue.openStream(BUYER), await venue.openStream(BUYER)];
  for (const channel of channels) {
    for (const stream of [current, stalled]) {
      await stream.callMethod("subscribe", { channel, pair });
      await waitUntil(() => stream.listMessages(channel).length);
    }
  }
  // Each of these calls gets an error of 1 KiB, and together they fill the socket's buffers.
  stalled.socket.pause();
  for (let count = 0; count < 30_000; count++) stalled.sendCall("x".repeat(1000));
  await sleep(2000);

  const [seller, buyer] = [await venue.openStream(SELLER), await venue.openStream(BUYER)];
  const tradeCount = 40;
  for (let index = 0; index < tradeCount; index++) {
    await seller.callMethod("place_order", createOrder(`${index}`, "sell", `${100 + index}`, "1"));
    await buyer.callMethod("place_order", createOrder(`${index}`, "buy", `${100 + index}`, "1"));
  }
  await venue.placeOrder("last", "sell", "500", "1");
  const { sequence } = await venue.sendRequest(BUYER, "GET", `markets/${pair}/book`);
  await sleep(1000);
  stalled.socket.resume();

  const listTrades = (stream) => stream.listMessages("trades").flatMap(({ trades }) => trades);
  for (const stream of [current, stalled]) {
    for (const channel of channels) {
      const isComplete = () =>
        channel === "trades"
          ? listTrades(stream).length === tradeCount
          : stream.listMessages(channel).at(-1).sequence === sequence;
      await waitUntil(isComplete);
      assertContinuity(stream.listMessages(channel));
    }
  }
  // The first update was queued when the reader stalled.
  for (const channel of ["depth", "bbo", "orders"]) {
    const messages = stalled.listMessages(channel);
    assert(messages.length <= 3, `${messages.length} messages of ${channel}`);
    assertIncludes(messages.at(-1), { type: "snapshot" });
  }
  assertIncludes(stalled.listMessages("depth").at(-1), { bids: [], asks: [["500", "1"]] });
  assert.deepEqual(listTrades(stalled), listTrades(current));
});

test("a new listing does not make tickers report its shard as unavailable", async (context) => {
  const venue = await Venue.start(context);
  const stream = await subscribeChannel(venue, { channel: "tickers" });
  for (const name of ["FIRST", "SECOND"]) {
    venue.runCommand(`admin list-pair BTC ETH --name ${name} --shard 0 --tick-size 1 --lot-size 1`);
    await waitUntil(() => collectRows(stream, "tickers", "pair").some((row) => row.pair === name));
  }
  const shards = stream.listMessages("tickers").flatMap((message) => message.unavailable_shards);
  assert.deepEqual(shards, []);
});

/** Market data without a token, outage notices and metrics. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { BUYER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

const PUBLIC_SECTION = '[public]\nlisten_address = "127.0.0.1:0"\nmax_requests_per_second = 20\n';

test("the public listener and monitoring", async (context) => {
  const venue = await Venue.start(context, (config) => config + PUBLIC_SECTION);
  const addresses = { http_address: venue.addresses.public_address };
  const anonymous = Object.assign(Object.create(venue), { addresses });
  const readPublic = (target) => anonymous.sendRequest(null, "GET", target);
  const readMetrics = async () => (await venue.fetchResponse(BUYER, "GET", "../metrics")).text();
  for (const price of ["100", "120", "90"]) {
    await venue.placeOrder(price, "sell", price, "1");
    await venue.placeOrder(price, "buy", price, price === "90" ? "3" : "1");
  }
  const stream = await anonymous.openStream();

  await context.test("market data equals that of a token", async () => {
    const candlesTarget = "markets/BTC-USD/candles?interval_seconds=86400";
    for (const target of ["markets/BTC-USD/book", "markets/BTC-USD/trades", candlesTarget]) {
      const expected = await venue.sendRequest(BUYER, "GET", target);
      assert.deepEqual(await readPublic(target), { ...expected, httpStatus: 200 });
    }
    const { candles } = await readPublic(candlesTarget);
    assert.match(candles[0].time, /T00:00:00/);
    assert.deepEqual([candles[0].open, candles.at(-1).close], ["100", "90"]);
    const statistics = { open: "100", high: "120", low: "90", volume: "3", quote_volume: "310" };
    const [first, second] = (await readPublic("tickers")).tickers;
    assertIncludes(first, {
      pair: "BTC-USD",
      bid: ["90", "2"],
      ask: null,
      last: "90",
      ...statistics,
    });
    assertIncludes(second, { last: null, volume: "0" });
    await waitUntil(async () => (await readPublic("markets?pair=BTC-USD")).markets?.length === 1);
    await waitUntil(
      async () =>
        !(await stream.callMethod("subscribe", { channel: "bbo", pair: "BTC-USD" })).error,
    );
    await venue.placeOrder("ask", "sell", "200", "1");
    await waitUntil(() => stream.listMessages("bbo").at(-1)?.ask);
  });

  await context.test("no account is reachable, even with a token", async () => {
    for (const target of ["orders", "fills", "health", "../metrics"]) {
      assertIncludes(await anonymous.sendRequest(BUYER, "GET", target), { httpStatus: 404 });
    }
    const streamWithToken = await anonymous.openStream(BUYER);
    for (const call of [
      ["authenticate", { token: venue.getToken(BUYER) }],
      ["subscribe", { channel: "account" }],
      ["subscribe", { channel: "balances" }],
      ["subscribe", { channel: "orders", pair: "BTC-USD" }],
      ["place_order", createOrder("bid", "buy", "1", "1")],
    ]) {
      assertIncludes(await streamWithToken.callMethod(...call), {
        error: { code: "unauthenticated" },
      });
    }
  });

  await context.test("an error repeats a bounded part of its call", async () => {
    const calls = Array.from({ length: 100 }, () => stream.callMethod("é".repeat(30_000)));
    for (const { error } of await Promise.all(calls)) {
      assert.match(error.message, /unknown variant/);
      assert(Buffer.byteLength(error.message) <= 1024);
    }
  });

  await context.test("the pongs of a reader that has stalled are dropped", async () => {
    const { socket } = await anonymous.openStream();
    const [pingCount, payload, pongSizes] = [400_000, Buffer.alloc(125), []];
    socket.on("pong", (data) => pongSizes.push(data.length)).pause();
    for (let index = 0; index < pingCount; index++) socket.ping(payload);
    await new Promise((resolve) => socket.ping(resolve));
    socket.resume();
    await waitUntil(() => {
      socket.ping();
      return pongSizes.at(-1) === 0;
    });
    assert(pongSizes.length < pingCount);
    socket.close();
  });

  await context.test("the rate limit of an address does not apply to tokens", async () => {
    const readBook = () => readPublic("markets/BTC-USD/book");
    const answers = await Promise.all(Array.from({ length: 300 }, readBook));
    assert(answers.some(({ httpStatus }) => httpStatus === 429));
    assertIncludes(await venue.sendRequest(BUYER, "GET", "tickers"), { httpStatus: 200 });
  });

  await context.test("metrics count requests and report a refused configuration", async () => {
    assertIncludes(await venue.sendRequest(null, "GET", "../metrics"), { httpStatus: 401 });
    fs.appendFileSync(venue.getPath("gateway/gateway.toml"), "[[clients]]\n");
    await waitUntil(async () => (await readMetrics()).includes("qcx_gateway_config_applied 0\n"));
    await venue.placeOrder("large", "sell", "200", "1000");
    const metrics = await readMetrics();
    assert.match(metrics, /^qcx_gateway_request_seconds_count{protocol="rest"} 8$/m);
    assert.match(metrics, /^qcx_gateway_request_errors_total{code="rejected",protocol="rest"} 1$/m);
  });

  await context.test("subscribers are told when an outage starts and ends", async () => {
    const waitForStatus = (client, shardCount) =>
      waitUntil(
        () =>
          client.messages.findLast(({ type }) => type === "status")?.unavailable_shards.length ===
          shardCount,
      );
    const { shards } = await venue.sendRequest(BUYER, "GET", "health");
    const lateStream = await venue.openStream(BUYER);
    await waitUntil(
      async () => !(await stream.callMethod("subscribe", { channel: "status" })).error,
    );
    await lateStream.callMethod("subscribe", { channel: "account" });
    await venue.pauseNodes(0, 1);
    try {
      await waitForStatus(stream, shards.length);
      assert(lateStream.messages.every(({ type }) => type !== "status"));
      lateStream.sendCall("subscribe", { channel: "status" });
      await waitForStatus(lateStream, shards.length);
      assertIncludes(await readPublic("markets/BTC-USD/book"), { httpStatus: 503 });
      assert.match(await readMetrics(), /^qcx_gateway_shard_available{shard="0"} 0$/m);
    } finally {
      [0, 1].forEach((index) => venue.signalNode(index, "SIGCONT"));
    }
    for (const client of [stream, lateStream]) await waitForStatus(client, 0);
  });
});

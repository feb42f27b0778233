/** Market data across listings and gateways, and the limits of a connection. */

import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BUYER, SELLER, Venue, createOrder, waitUntil } from "./harness.js";

/** The output quota of 64 MiB, and room for the allocator. */
const MAX_GROWTH_MIB = 350;

async function placeAsks(venue, prefix, count) {
  const stream = await venue.openStream(SELLER);
  for (let index = 0; index < count; index++)
    stream.sendCall("place_order", createOrder(`${prefix}-${index}`, "sell", "100", "0.001"));
  await waitUntil(() => stream.messages.length === count);
  assert(
    stream.messages.every(({ result }) => result),
    JSON.stringify(stream.messages[0]),
  );
}

/** Returns by how much the gateway's resident memory grows in the 5 s after `sendRequests`. */
async function measureGrowthMib(venue, sendRequests) {
  const readResidentMib = () =>
    fs.readFileSync(`/proc/${venue.gateway.child.pid}/status`, "utf8").match(/VmRSS:\s*(\d+)/)[1] /
    1024;
  const initialMib = readResidentMib();
  sendRequests();
  await sleep(5000);
  return readResidentMib() - initialMib;
}

test("trades continue without a gap across a change of the tick size", async (context) => {
  const venue = await Venue.start(context);
  const stream = await venue.openStream(BUYER);
  await stream.callMethod("subscribe", { channel: "trades", pair: "BTC-USD" });
  await waitUntil(() => stream.listMessages("trades").length);
  await placeAsks(venue, "old", 10);
  const first = await venue.placeOrder("old", "buy", "100", "0.01");
  venue.runCommand("admin set-tick-size BTC-USD 5");
  const other = await venue.addGateway(context);
  await other.sendRequest(BUYER, "GET", "markets");
  venue.gateway.child.kill("SIGSTOP");
  await placeAsks(other, "new", 1100);
  const second = await other.placeOrder("new", "buy", "100", "1.1");
  venue.gateway.child.kill("SIGCONT");

  const listIds = (trades) => trades.map(({ trade_id }) => trade_id);
  const expected = listIds([...first.fills, ...second.fills]);
  const listStreamed = () => stream.listMessages("trades").flatMap(({ trades }) => listIds(trades));
  await waitUntil(() => listStreamed().includes(expected.at(-1)));
  assert.deepEqual(listStreamed(), expected);
  const { trades } = await venue.sendRequest(BUYER, "GET", "markets/BTC-USD/trades?limit=2000");
  assert.deepEqual(listIds(trades).reverse(), expected.slice(-1000));
});

test("fills, trades and updates have the header_time of their receipt", async (context) => {
  const venue = await Venue.start(context);
  const stream = await venue.openStream(BUYER);
  await stream.callMethod("subscribe", { channel: "account" });
  await stream.callMethod("subscribe", { channel: "trades", pair: "BTC-USD" });
  await waitUntil(() => stream.listMessages("trades").length);
  await venue.placeOrder("ask", "sell", "100", "1");
  const { fills, receipt_id } = await venue.placeOrder("bid", "buy", "100", "1");
  await venue.verifyReceipt(BUYER, receipt_id);
  // `JSON.parse` rounds 64-bit integers, so the times are read as strings.
  const receiptText = await (
    await venue.fetchResponse(BUYER, "GET", `receipts/${receipt_id}`)
  ).text();
  const { update, certificate } = JSON.parse(
    receiptText.replace(/"time":\s*(\d+)/g, '"time":"$1"'),
  );
  const history = await venue.sendRequest(BUYER, "GET", "fills");
  const accountUpdate = await waitUntil(() => stream.listMessages("account")[0]);
  const marketUpdate = await waitUntil(() => stream.listMessages("trades")[1]);
  // The gateway's times have microseconds, a receipt's have nanoseconds, and `Date` has neither.
  const parseMicroseconds = (text) => {
    const [seconds, fraction = ""] = text.slice(0, -1).split(".");
    return BigInt(Date.parse(`${seconds}Z`)) * 1000n + BigInt(fraction.padEnd(6, "0"));
  };
  const readTrade = async () =>
    (await venue.sendRequest(BUYER, "GET", "markets/BTC-USD/trades")).trades[0];
  const rows = [fills[0], history.fills[0], accountUpdate, marketUpdate, await readTrade()];
  // The first restart stores the trade, which the second one loads.
  for (let count = 0; count < 2; count++) {
    const path = venue.getPath("gateway/data/trades/shard-0");
    const initialSize = fs.statSync(path).size;
    await venue.gateway.sendSignal("SIGKILL");
    await venue.startGateway();
    rows.push(await readTrade());
    await waitUntil(() => count > 0 || fs.statSync(path).size > initialSize);
  }
  for (const { time, header_time } of [...rows, marketUpdate.trades[0]])
    assert.deepEqual(
      [time, header_time].map(parseMicroseconds),
      [update.time, certificate.header.time].map((text) => BigInt(text) / 1000n),
    );
});

test("a book's sequence does not decrease from one gateway to another", async (context) => {
  const venue = await Venue.start(context);
  const readSequence = async (target) =>
    (await target.sendRequest(BUYER, "GET", "markets/BTC-USD/book")).sequence;
  await readSequence(venue);
  await venue.placeOrder("other-pair", "buy", "100", "1", { pair: "ETH-USD" });
  assert.equal(await readSequence(await venue.addGateway(context)), await readSequence(venue));
});

test("a connection's answers and limits", async (context) => {
  const venue = await Venue.start(context);

  await context.test("a superseded subscription is answered", async () => {
    const stream = await venue.openStream(BUYER);
    for (const params of [{ channel: "account" }, { channel: "depth", pair: "BTC-USD" }]) {
      const ids = ["subscribe", "subscribe", "unsubscribe"].map((method) =>
        stream.sendCall(method, params),
      );
      await waitUntil(() =>
        ids.every((id) => stream.messages.some((message) => message.id === id)),
      );
    }
  });

  await context.test("unread answers count towards the token's quota", async (context) => {
    await placeAsks(venue, "filled", 1000);
    const [stream, order] = [
      await venue.openStream(BUYER),
      createOrder("large", "buy", "100", "1"),
    ];
    context.after(() => stream.socket.terminate());
    await stream.callMethod("place_order", order);
    stream.socket.pause();
    const growthMib = await measureGrowthMib(venue, () => {
      for (let count = 0; count < 8000; count++) stream.sendCall("place_order", order);
    });
    assert(growthMib < MAX_GROWTH_MIB, `${growthMib} MiB`);
    assert(
      (await (await venue.openStream(BUYER)).callMethod("place_order", order)).result.duplicate,
    );
  });

  await context.test("unread HTTP responses count towards the token's quota", async (context) => {
    await placeAsks(venue, "open", 10_000);
    const target = "orders?limit=10000";
    const { length } = await (await venue.fetchResponse(SELLER, "GET", target)).text();
    let startedCount = 0;
    for (let count = 0; count < 40; count++) {
      const socket = net.connect(venue.addresses.http_address.split(":")[1], "127.0.0.1");
      context.after(() => socket.destroy());
      // The kernel's buffers may hold the first responses, but not all ten.
      socket.write(
        `GET /v1/${target} HTTP/1.1\r\nAuthorization: Bearer ${venue.getToken(SELLER)}\r\n\r\n`.repeat(
          10,
        ),
      );
      socket.once("readable", () => startedCount++);
      await Promise.race([once(socket, "readable"), sleep(3000)]);
      if (startedCount <= count) break;
    }
    assert(
      startedCount <= (2 * (64 << 20)) / length,
      `${startedCount} responses of ${length} bytes`,
    );
  });

  await context.test("a WebSocket without a token closes although it is blocked", async () => {
    const stream = await venue.openStream();
    stream.socket.pause();
    const startTime = Date.now();
    await waitUntil(() => {
      // The error message repeats the method's name.
      while (
        stream.socket.bufferedAmount < 1 << 20 &&
        stream.socket.readyState === stream.socket.OPEN
      )
        stream.sendCall("x".repeat(30_000));
      return stream.socket.readyState !== stream.socket.OPEN;
    });
    assert(Date.now() - startTime < 25_000);
  });
});

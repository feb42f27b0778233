/** Calls that lower a client's risk, behind throttled orders and during a stall. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { placeAsk, stallShard, startVenue } from "./cells.js";
import { FixClient } from "./fix_client.js";
import {
  BUYER,
  SELLER,
  TIMEOUT_MS,
  Venue,
  assertIncludes,
  createOrder,
  waitUntil,
} from "./harness.js";
import { testKnownIssue } from "./known_issues.js";
import { addProxiedGateway, waitForAnswers } from "./proxy.js";

async function startThrottledVenue(context) {
  const venue = await Venue.start(context);
  venue.runCommand("cluster down");
  for (const node of fs.readdirSync(venue.getPath("nodes"))) {
    const limit = "\n[frontend]\naccount_limit = { per_second = 100, burst = 400 }\n";
    fs.appendFileSync(venue.getPath(`nodes/${node}/node.toml`), limit);
  }
  venue.runCommand("cluster up");
  const stream = await venue.openStream(SELLER);
  const placeAsk = (id) => stream.sendCall("place_order", createOrder(id, "sell", "100", "0.01"));
  const setSwitch = (timeout_ms) =>
    stream.sendCall("set_dead_man_switch", { shard: 0, timeout_ms });
  return { venue, stream, placeAsk, setSwitch };
}

test("a dead-man renewal takes effect before the throttled orders end", async (context) => {
  const { venue, stream, placeAsk, setSwitch } = await startThrottledVenue(context);
  const readDeadline = async () =>
    (await venue.sendRequest(SELLER, "GET", "account")).shards[0].dead_man_deadline;
  const orderIds = Array.from({ length: 2000 }, (_, index) => placeAsk(`${index}`));
  const renewalId = setSwitch(8000);
  const armedAt = Date.parse(await waitUntil(readDeadline)) - 8000;
  // Both calls also keep their position, so the orders cannot outlast the switch.
  const answers = await waitForAnswers(stream, [...orderIds, renewalId, setSwitch(null)]);
  assert(armedAt < Date.parse(answers[orderIds.length - 1].result.order.created_at));
  const indexes = answers.map(({ result }) => Number(result.receipt_id.split("-")[1]));
  assert(indexes.every((index, position) => index >= (indexes[position - 1] ?? 0)));
  assert(!(await readDeadline()));
});

testKnownIssue(
  "a renewal is answered before its switch fires",
  /the renewal's answer took/,
  async (context) => {
    const { stream, placeAsk, setSwitch } = await startThrottledVenue(context);
    for (let index = 0; index < 1500; index++) placeAsk(`${index}`);
    const startTime = performance.now();
    await waitForAnswers(stream, [setSwitch(2000)]);
    const elapsedMs = performance.now() - startTime;
    assert(elapsedMs < 2000, `the renewal's answer took ${elapsedMs} ms`);
  },
);

test("a mass cancel that timed out gets a final answer", async (context) => {
  const direct = await Venue.start(context);
  const venue = await addProxiedGateway(context, direct, (config) =>
    config.replace(`${TIMEOUT_MS}`, "8000"),
  );
  const client = new FixClient(venue);
  await client.assertExchange("A", `141=Y|98=0|108=300|554=${client.token}`, "35=A");
  const cancelDuringStall = async (id, expectedAnswer) => {
    venue.proxy.setState("closed");
    await client.assertExchange("q", `11=${id}|530=7`, "35=j|380=4");
    venue.proxy.setState("open");
    return (await client.assertAnswers(expectedAnswer))[0];
  };
  await waitUntil(async () => (await venue.placeOrder("ask", "sell", "100", "1")).order);
  const reject = await cancelDuringStall("first", "35=j|380=4");
  assert.match(reject[58], /^orders may remain in BTC-USD; .*the request expired.*repeat/);
  await client.assertExchange("q", "11=first|530=7", "35=r|531=7|533=1");
  await cancelDuringStall("second", "35=r|531=7|533=0");

  // This stall ends after the deadline, and normally before the BusinessMessageReject.
  const other = new FixClient(venue, BUYER);
  let received = "";
  await other.assertLogon("141=Y", "35=A");
  await other.assertExchange("q", "11=first|530=7", "35=r");
  other.socket.on("data", (data) => (received += data));
  venue.proxy.setState("closed");
  other.sendMessage("q", "11=second|530=7");
  await sleep(8500);
  venue.proxy.setState("open");
  await waitUntil(() => received.includes("531=7"));

  await direct.placeOrder("later", "sell", "100", "1");
  await client.assertExchange("q", "11=second|530=7", "35=r|531=7|533=0");
});

test("a mass cancel gets a final answer if a stall begins after its last part", async (context) => {
  // With one pair, the first part is also the last.
  const markets = "pair,base,quote,tick_size,lot_size,shard\nBTC-USD,BTC,USD,1,1,0\n";
  const direct = await Venue.start(context, undefined, markets);
  const venue = await addProxiedGateway(context, direct, (config) =>
    config.replace(`${TIMEOUT_MS}`, "8000"),
  );
  await waitUntil(async () => (await venue.placeOrder("ask", "sell", "100", "1")).order);
  const streams = [await direct.openStream(SELLER), await venue.openStream(SELLER)];
  for (const stream of streams) await stream.callMethod("subscribe", { channel: "account" });
  const hasCancellation = (stream) =>
    JSON.stringify(stream.listMessages("account")).includes('"cancelled"');
  const client = new FixClient(venue);
  await client.assertExchange("A", `141=Y|98=0|108=300|554=${client.token}`, "35=A");
  let received = "";
  client.socket.on("data", (data) => (received += data));

  // The part's result reaches the gateway only after its requests have stalled.
  venue.proxy.setState("stalled");
  client.sendMessage("q", "11=all|530=7");
  await venue.proxy.alternateUntil(() => streams.some(hasCancellation));
  venue.proxy.setState("requests-stalled");
  await waitUntil(() => hasCancellation(streams[1]));
  const [reject] = await client.assertAnswers("35=j|380=4");
  assert.doesNotMatch(reject[58], /BTC-USD/);
  venue.proxy.setState("open");

  await waitUntil(async () => (await venue.placeOrder("later", "sell", "100", "1")).order);
  await Promise.race([waitUntil(() => received.includes("531=7")), sleep(2000)]);
  assert(received.includes("531=7"), "no OrderMassCancelReport followed the stall within 2 s");
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:later"), { status: "open" });
});

test("a mass cancel names every halted pair", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 1 SOL -a ${SELLER}`);
  await venue.placeOrder("ask", "sell", "100", "1");
  for (const pair of ["BTC-USD", "SOL-USD"])
    venue.runCommand(`admin set-rules ${pair} --status halted`);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  const [report] = await client.assertExchange("q", "11=all|530=7", "35=r|531=0");
  assert.match(report[58], /^orders may remain in BTC-USD, SOL-USD; .*halted/);
});

test("an expired mass cancel names each of 200 pairs that keep their orders", async (context) => {
  const bases = ["BTC", ...Array.from({ length: 200 }, (_, index) => `COIN${100 + index}`)];
  const rows = bases.map((base) => `${base}-USD,${base},USD,1,1,0`);
  const markets = ["pair,base,quote,tick_size,lot_size,shard", ...rows].join("\n");
  const direct = await Venue.start(context, undefined, markets);
  const pairs = bases.slice(1).map((base) => `${base}-USD`);
  await Promise.all(pairs.map((pair) => direct.placeOrder(pair, "buy", "1", "1", { pair })));
  const venue = await addProxiedGateway(context, direct, (config) =>
    config.replace(`${TIMEOUT_MS}`, "2000"),
  );
  await waitUntil(
    async () => (await venue.placeOrder("last", "buy", "1", "1", { pair: pairs[0] })).order,
  );
  const client = new FixClient(venue, BUYER);
  await client.assertLogon("141=Y", "35=A");
  venue.proxy.setState("closed");
  await client.assertExchange("q", "11=all|530=7", "35=j|380=4");
  venue.proxy.setState("open");
  const [answer] = await client.assertAnswers("35=j|380=4");
  assert.match(answer[58], RegExp(`^orders may remain in ${pairs.join(", ")}; .*request expired`));
});

async function startWithFullDisks(context, nodeIndexes, timeoutMs) {
  const venue = await Venue.start(context, (config) => config.replace(`${TIMEOUT_MS}`, timeoutMs));
  for (const id of ["first", "a", "b"]) await venue.placeOrder(id, "sell", "100", "1");
  venue.runCommand("cluster down");
  const limit = `\n[replica.history]\nmin_free_bytes = ${10 ** 15}\n`;
  for (const index of nodeIndexes)
    fs.appendFileSync(venue.getPath(`nodes/node-${index}/node.toml`), limit);
  venue.runCommand("cluster up");
  await waitUntil(
    async () => (await venue.sendRequest(SELLER, "DELETE", "orders/client:first")).order,
  );
  return venue;
}

test("a request that full disks refuse lets the later cancellations execute", async (context) => {
  const venue = await startWithFullDisks(context, [0, 1, 2, 3], 20_000);
  const stream = await venue.openStream(SELLER);
  const [renewal, cancellation] = await waitForAnswers(stream, [
    stream.sendCall("set_dead_man_switch", { shard: 0, timeout_ms: 600_000 }),
    stream.sendCall("cancel_order", { client_order_id: "cancel" }, "client:a"),
  ]);
  assertIncludes(cancellation, { result: { order: { status: "cancelled" } } });
  // The renewal executes if it shares the batch of the cancellation.
  if (renewal.type !== "result") assertIncludes(renewal, { error: { code: "not_executed" } });
  // The nodes admit a batch that includes a cancellation, so these orders exceed one batch.
  const placeAsk = (_, index) =>
    stream.sendCall("place_order", createOrder(`${index}`, "sell", "100", "0.01"));
  const ids = [
    ...Array.from({ length: 300 }, placeAsk),
    stream.sendCall("cancel_all_orders", { client_order_id: "all", pair: "BTC-USD" }),
  ];
  const answers = await waitForAnswers(stream, ids);
  assertIncludes(answers.pop(), { result: { cancelled_count: 1 } });
  for (const { error } of answers) {
    assert.equal(error.code, "not_executed");
    assert.match(error.message, /disk is nearly full/);
  }
});

test("a series of orders on full disks has no unknown outcome", async (context) => {
  const venue = await startWithFullDisks(context, [0, 1, 2, 3], 10_000);
  const answers = [];
  for (let index = 0; index < 400; index++) {
    answers.push(venue.placeOrder(`${index}`, "sell", "100", "0.01"));
    // The slow start staggers the batches of the REST queues, so that one is always delayed.
    await sleep(index < 4 ? 750 : 40);
  }
  const codes = (await Promise.all(answers)).map(({ error }) => error?.code);
  assert.equal(codes.filter((code) => code === "unknown").length, 0);
});

test("one full disk and a stall refuse no order", async (context) => {
  const venue = await startWithFullDisks(context, [0], 20_000);
  const stream = await venue.openStream(SELLER);
  let ids;
  [2, 3].forEach((index) => venue.signalNode(index, "SIGSTOP"));
  try {
    ids = [
      stream.sendCall("place_order", createOrder("new", "sell", "100", "1")),
      stream.sendCall("cancel_order", {}, "client:a"),
    ];
    // The order's batch expires after 5 s, and the proof of that can take 3 s.
    await sleep(7000);
  } finally {
    [2, 3].forEach((index) => venue.signalNode(index, "SIGCONT"));
  }
  assertIncludes(await waitForAnswers(stream, ids), [{ type: "result" }, { type: "result" }]);
});

test("rejected FIX orders use none of the account's rate limit", async (context) => {
  const { venue, stream, placeAsk } = await startThrottledVenue(context);
  const ids = Array.from({ length: 100 }, (_, index) => `ask-${index}`);
  const { result } = (await waitForAnswers(stream, ids.map(placeAsk))).at(-1);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  const orderCount = 10_000;
  for (let index = 0; index < orderCount; index++)
    client.sendMessage("D", `11=${index}|55=BTC-USD|54=2|40=2|44=100.001|38=1`);
  await waitUntil(() => client.lastReceivedSequence > orderCount);
  const nextIndex = Number(result.receipt_id.split("-")[1]) + 1;
  assertIncludes(await venue.sendRequest(SELLER, "DELETE", "orders?pair=BTC-USD"), {
    cancelled_count: ids.length,
    receipt_id: `0-${nextIndex}`,
  });
});

test("a shard that stalls during a restart withholds no FIX report of another", async (context) => {
  const venue = await startVenue(context);
  await waitUntil(async () => (await placeAsk(venue, "first", 1)).order);
  const earlier = new FixClient(venue);
  await earlier.assertLogon("141=Y", "35=A");
  await earlier.assertExchange("D", "11=old|55=SOL-USD|54=2|40=2|44=100|38=1", "150=0");
  await earlier.assertExchange("5", "58=done", "35=5");
  await earlier.waitUntilClosed();
  await venue.sendRequest(SELLER, "DELETE", "orders/client:old");
  // This order has no client order ID, and its update waits behind the unreported cancellation.
  venue.runCommand(`order sell 1 BTC-USD --price 100 -a ${SELLER}`);
  await venue.sendRequest(SELLER, "GET", "orders");
  await venue.gateway.sendSignal("SIGTERM");
  await stallShard(venue, 0, async () => {
    await venue.startGateway();
    const client = new FixClient(venue);
    let received = "";
    client.socket.on("data", (data) => (received += data));
    client.sendMessage("A", `141=Y|98=0|108=300|554=${client.token}`);
    client.sendMessage("D", "11=new|55=SOL-USD|54=2|40=2|44=100|38=1");
    await waitUntil(() => ["150=4", "11=new"].every((field) => received.includes(field)));
  });
});

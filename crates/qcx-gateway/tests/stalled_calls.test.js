/** Mass cancels and FIX reports during a stall or a halt. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { placeAsk, stallShard, startVenue } from "./cells.js";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, TIMEOUT_MS, Venue, assertIncludes, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";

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
  const emptyReject = await cancelDuringStall("second", "35=j|380=4");
  assert.match(emptyReject[58], /^the outcome is unknown .*the request expired.*repeat/);
  await client.assertExchange("q", "11=second|530=7", "35=r|531=7|533=0");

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
  await waitUntil(() => received.includes("the request expired"));
  other.sendMessage("q", "11=second|530=7");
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

test("a mass cancel names every halted pair that has orders", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 1 SOL -a ${SELLER}`);
  await venue.placeOrder("ask", "sell", "100", "1");
  venue.runCommand(`order sell 1 SOL-USD -p 100 -a ${SELLER}`);
  for (const pair of ["BTC-USD", "ETH-USD", "SOL-USD"])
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

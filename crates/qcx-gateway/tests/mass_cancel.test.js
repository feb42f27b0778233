/** A FIX mass cancel of all pairs has one outcome, which no later state changes. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { placeAsk } from "./cells.js";
import { FixClient } from "./fix_client.js";
import { SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";
import { addGatewayWithKey, applySettings } from "./settings.js";

async function logOn(venue) {
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  return client;
}

async function cancelAllPairs(client, id, expectedAnswer) {
  return (await client.assertExchange("q", `11=${id}|530=7`, expectedAnswer))[0];
}

async function countOrders(venue) {
  return (await venue.sendRequest(SELLER, "GET", "orders")).orders.length;
}

test("a successful mass cancel stays successful after listings, halts and pruning", async (context) => {
  const venue = await Venue.start(context, applySettings({ history_retention_s: 1 }));
  venue.runCommand(`deposit 10 ETH --pair ETH-USD -a ${SELLER}`);
  venue.runCommand("admin delist ETH-USD");
  await placeAsk(venue, "ask", 0);
  const client = await logOn(venue);
  await cancelAllPairs(client, "all", "35=r|531=7|533=1");

  for (const assets of ["ETH USD", "BTC ETH"])
    venue.runCommand(`admin list-pair ${assets} --shard 0 --tick-size 0.01 --lot-size 0.01`);
  for (const pair of ["BTC-USD", "ETH-USD", "BTC-ETH"])
    venue.runCommand(`order sell 1 ${pair} --price 100 -a ${SELLER}`);
  venue.runCommand("admin set-rules BTC-USD --status halted");
  await venue.waitUntilPruned();
  for (const session of [client, await logOn(await venue.addGateway(context))])
    await cancelAllPairs(session, "all", "35=r|531=7|533=1");
  assert.equal(await countOrders(venue), 3);
});

test("a rejected mass cancel stays rejected once its pairs are empty", async (context) => {
  const venue = await Venue.start(context);
  await placeAsk(venue, "ask", 0);
  venue.runCommand("admin set-rules BTC-USD --status halted");
  const client = await logOn(venue);
  const report = await cancelAllPairs(client, "all", "35=r|531=0");
  venue.runCommand("admin set-rules BTC-USD --status open");
  await cancelAllPairs(client, "next", "35=r|531=7|533=1");
  for (const session of [client, await logOn(await venue.addGateway(context))])
    assertIncludes(await cancelAllPairs(session, "all", "35=r|531=0"), { 58: report[58] });
});

test("a mass cancel gets a report whatever scopes the key lacks in a shard", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  for (const [shard, pairs] of [
    [0, "SOL-USD"],
    [1, "BTC-USD"],
  ]) {
    const connect = async (otherScopes) => {
      const scopes = [otherScopes, otherScopes].with(shard, "read,trade");
      return logOn(await addGatewayWithKey(context, venue, SELLER, scopes));
    };
    const [reading, blind] = [await connect("read"), await connect(null)];
    await placeAsk(venue, `a-${shard}`, shard);
    await cancelAllPairs(reading, `empty-${shard}`, "35=r|531=7|533=1");
    await placeAsk(venue, `other-${shard}`, 1 - shard);
    for (const [name, client] of Object.entries({ reading, blind })) {
      await placeAsk(venue, `${name}-${shard}`, shard);
      const report = await cancelAllPairs(client, `all-${name}-${shard}`, "35=r|531=0");
      assert.match(report[58], RegExp(`^orders may remain in ${pairs}[,;]`));
      assert.equal(await countOrders(venue), 1);
    }
    await venue.sendRequest(SELLER, "DELETE", `orders/client:other-${shard}`);
  }
});

test("a mass cancel that races another use of its ID cancels nothing", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  await placeAsk(lagging, "ask", 0);
  const client = await logOn(lagging);
  lagging.proxy.setState("stalled");
  client.sendMessage("q", "11=used|530=7");
  await client.assertExchange("1", "112=queued", "35=0");
  await placeAsk(venue, "used", 0);
  lagging.proxy.setState("open");
  const [report] = await client.assertAnswers("35=r|531=0");
  assert.match(report[58], /was used for a different request/);
  assert.equal(await countOrders(venue), 2);
});

test("a lagging gateway repeats no part of a mass cancel that has ended", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  await placeAsk(lagging, "ask", 0);
  const clients = [await logOn(venue), await logOn(lagging)];
  lagging.proxy.setState("stalled");
  await cancelAllPairs(clients[0], "all", "35=r|531=7|533=1");
  await placeAsk(venue, "later", 0);
  clients[1].sendMessage("q", "11=all|530=7");
  await clients[1].assertExchange("1", "112=queued", "35=0");
  lagging.proxy.setState("open");
  await clients[1].assertAnswers("35=r|531=7|533=1");
  assert.equal(await countOrders(venue), 1);
});

test("a mass cancel whose parts have expired records no count", async (context) => {
  const venue = await Venue.start(context);
  const stalled = await addProxiedGateway(
    context,
    venue,
    applySettings({ request_timeout_ms: 2000 }),
  );
  await waitUntil(async () => (await stalled.sendRequest(SELLER, "GET", "orders")).orders);
  const client = await logOn(stalled);
  stalled.proxy.setState("stalled");
  await cancelAllPairs(client, "all", "35=j|380=4");
  stalled.proxy.setState("open");
  // The parts of a repetition could precede this attempt's end marker, and cancel a new order.
  await client.assertAnswers("35=j|380=4");
  await placeAsk(venue, "later", 0);
  await cancelAllPairs(await logOn(venue), "all", "35=r|531=7|533=1");
});

test("a mass cancel counts once against the rate limit", async (context) => {
  const venue = await Venue.start(context);
  for (const asset of ["BTC", "ETH", "SOL"]) {
    venue.runCommand(`deposit 1 ${asset} -a ${SELLER}`);
    await venue.placeOrder(asset, "sell", "100", "1", { pair: `${asset}-USD` });
  }
  const limited = await venue.addGateway(context, applySettings({ max_requests_per_second: 1 }));
  const client = new FixClient(limited);
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("q", "11=all|530=7", "35=r|531=7|533=3");
});

test("a mass cancel that lacks a new listing does not report success", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  const client = new FixClient(lagging);
  await client.assertLogon("141=Y", "35=A");
  lagging.proxy.setState("stalled");
  // This name belongs to shard 0, so one read resolves it.
  venue.runCommand("admin list-pair BTC ETH --name NEW-USD --tick-size 0.01 --lot-size 0.01");
  venue.runCommand(`order sell 1 NEW-USD --price 100 -a ${SELLER}`);
  client.sendMessage("q", "11=all|530=7");
  await client.assertExchange("1", "112=queued", "35=0");
  lagging.proxy.setState("open");
  await client.assertAnswers("35=j|380=4");
  await client.assertExchange("q", "11=all|530=7", "35=r|531=7|533=1");
});

test("a mass cancel that is resent ignores the shards without the account", async (context) => {
  const venue = await addProxiedGateway(context, await Venue.start(context));
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await venue.placeOrder("ask", "sell", "100", "1");
  venue.proxy.setState("stalled");
  client.sendMessage("q", "11=all|530=7");
  await client.assertExchange("1", "112=queued", "35=0");
  for (const state of ["closed", "open"]) venue.proxy.setState(state);
  await client.assertAnswers("35=r|531=7|533=1");
});

test("a mass cancel that waits during a tick change cancels in the new listing", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  const client = new FixClient(lagging);
  await client.assertLogon("141=Y", "35=A");
  await lagging.placeOrder("first", "sell", "100", "1");
  lagging.proxy.setState("stalled");
  // An invalid price waits for a read of the listings, and the mass cancel waits behind it.
  client.sendMessage("D", "11=ahead|55=BTC-USD|54=2|40=2|44=100.001|38=1");
  client.sendMessage("q", "11=all|530=7");
  await client.assertExchange("1", "112=queued", "35=0");
  venue.runCommand("admin set-tick-size BTC-USD 1");
  venue.runCommand(`order sell 1 BTC-USD --price 100 -a ${SELLER}`);
  lagging.proxy.setState("open");
  await client.assertAnswers("11=ahead|150=8", "35=r|531=7|533=1");
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders"), { orders: [] });
  await client.assertExchange("q", "11=all|530=7", "35=r|531=7|533=1");
});

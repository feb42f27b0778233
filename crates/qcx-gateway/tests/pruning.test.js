import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { testKnownIssue } from "./known_issues.js";
import { addProxiedGateway, waitUntilQueued } from "./proxy.js";

const NODES = [0, 1, 2, 3];

async function restartNodes(venue) {
  await venue.killNodes(...NODES);
  venue.runCommand("cluster up");
}

function startVenue(context) {
  return Venue.start(context, undefined, undefined, "--groups 1 --checkpoint-interval 200");
}

/** Returns a venue whose nodes have deleted the batch of the order `old`. */
async function startPrunedVenue(context) {
  const venue = await startVenue(context);
  assertIncludes(await venue.placeOrder("old", "sell", "100", "1"), { httpStatus: 200 });
  await pruneHistory(venue);
  return venue;
}

async function pruneHistory(venue) {
  const deposit = () => venue.runCommand("deposit 1 BTC -a 3").height;
  const runPrune = (index, step = "") =>
    venue.runCommand(`prune --config qcx-local/nodes/node-${index}/node.toml${step}`).groups[0];
  deposit();
  // A restart seals the segment. After SIGKILL it could be empty, because its sync is delayed.
  venue.runCommand("cluster down");
  venue.runCommand("cluster up");
  const height = deposit();
  venue.runCommand(`admin prune-history 0 --below-height ${height}`);
  await waitUntil(
    () => deposit() && NODES.every((index) => runPrune(index).retention_height === height),
  );
  NODES.forEach((index) => assert.notEqual(runPrune(index, " --delete").file_count, 0));
  await restartNodes(venue);
}

test("a pruned market update stops no book and deletes no trade", async (context) => {
  const venue = await startVenue(context);
  const other = await addProxiedGateway(context, venue);
  const readTrades = () => other.sendRequest(SELLER, "GET", "markets/BTC-USD/trades");
  await venue.placeOrder("ask", "sell", "100", "1");
  await venue.placeOrder("bid", "buy", "100", "1");
  const { trades } = await readTrades();
  other.proxy.setState("closed");
  await venue.placeOrder("missed", "sell", "101", "1");
  await pruneHistory(venue);
  other.proxy.setState("open");
  const list = await readTrades();
  assertIncludes(list, { trades });
  assert(list.complete_since > trades[0].time);
  const book = await other.sendRequest(SELLER, "GET", "markets/BTC-USD/book");
  assertIncludes(book, { asks: [["101", "1"]] });
  // A file without a trade is shorter.
  await waitUntil(() => fs.statSync(other.getPath("gateway/data/trades/shard-0")).size > 80);
  await other.gateway.sendSignal("SIGTERM");
  await other.startGateway();
  assertIncludes(await readTrades(), { trades });
});

test("a client order ID of pruned history executes on no gateway", async (context) => {
  const venue = await startPrunedVenue(context);
  const other = await venue.addGateway(context);
  assertIncludes(await other.placeOrder("old", "sell", "100", "1"), {
    httpStatus: 410,
    error: { code: "pruned" },
  });
  assertIncludes(await venue.placeOrder("old", "sell", "100", "1"), { duplicate: true });
  assertIncludes(await venue.placeOrder("new", "sell", "100", "1"), { duplicate: false });
  assert.equal((await venue.sendRequest(SELLER, "GET", "orders")).orders.length, 2);
  assertIncludes(await other.sendRequest(SELLER, "GET", "markets/BTC-USD/trades"), { trades: [] });
});

test("a gap in one shard's feed stops no other shard and no cancellation", async (context) => {
  const venue = await startPrunedVenue(context);
  venue.runCommand(`deposit 100 SOL -a ${SELLER}`);
  const other = await venue.addGateway(context);
  const send = (...request) => other.sendRequest(SELLER, ...request);
  const listOpenIds = async () =>
    (await venue.sendRequest(SELLER, "GET", "orders")).orders.map((order) => order.client_order_id);
  const placeInBothShards = async (id) => {
    for (const pair of ["BTC-USD", "SOL-USD"])
      await venue.placeOrder(`${id}-${pair}`, "sell", "100", "1", { pair });
  };
  const pruned = { httpStatus: 410, error: { code: "pruned" } };
  assertIncludes(await send("GET", "orders"), pruned);

  await context.test("the other shard executes each ID once", async () => {
    for (const duplicate of [false, true])
      assertIncludes(await other.placeOrder("sol", "sell", "100", "1", { pair: "SOL-USD" }), {
        duplicate,
      });
    assert.equal((await send("GET", "orders?pair=SOL-USD")).orders.length, 1);
    assertIncludes(await send("DELETE", "orders/client:sol?client_order_id=cancel"), {
      order: { status: "cancelled" },
    });
  });

  await context.test("an order of the pruned history is cancelled by its order_id", async () => {
    const { order_id } = await venue.sendRequest(SELLER, "GET", "orders/client:old");
    for (const target of ["client:old", `${order_id}?client_order_id=cancel-old`])
      assertIncludes(await send("DELETE", `orders/${target}`), pruned);
    assertIncludes(await send("DELETE", `orders/${order_id}?pair=ETH-USD`), { httpStatus: 400 });
    assert.deepEqual(await listOpenIds(), ["old"]);
    const { receipt_id } = await send("DELETE", `orders/${order_id}`);
    await other.verifyReceipt(SELLER, receipt_id);
    assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:old"), {
      status: "cancelled",
      receipt_id,
    });
    assertIncludes(await send("DELETE", `orders/${order_id}`), pruned);
  });

  await context.test("mass cancels without an ID reach the shard", async () => {
    await placeInBothShards("first");
    assertIncludes(await send("DELETE", "orders?pair=BTC-USD"), { cancelled_count: 1 });
    await placeInBothShards("second");
    assertIncludes(await send("DELETE", "orders"), { cancelled_count: 3 });
    assert.deepEqual(await listOpenIds(), []);
  });

  await context.test("another gateway completes a mass cancel with an ID", async () => {
    await placeInBothShards("third");
    const { error } = await send("DELETE", "orders?client_order_id=all");
    assert.equal(error.code, "pruned");
    assert.match(error.message, /^orders may remain in BTC-USD[^;]*;/);
    assert.deepEqual(await listOpenIds(), ["third-BTC-USD"]);
    assertIncludes(await venue.sendRequest(SELLER, "DELETE", "orders?client_order_id=all"), {
      cancelled_count: 2,
    });
  });

  await context.test(
    "a mass cancel that lacks a new listing reports no success",
    async (context) => {
      const lagging = await addProxiedGateway(context, venue);
      assertIncludes(await lagging.sendRequest(SELLER, "GET", "orders"), pruned);
      const stream = await lagging.openStream(SELLER);
      lagging.proxy.setState("stalled");
      venue.runCommand("admin list-pair BTC ETH --name NEW-USD --tick-size 0.01 --lot-size 0.01");
      venue.runCommand(`order sell 1 NEW-USD --price 100 -a ${SELLER}`);
      const answer = stream.callMethod("cancel_all_orders");
      await waitUntilQueued(stream);
      lagging.proxy.setState("open");
      assert.match(`${(await answer).error?.message}`, /^orders may remain in NEW-USD;/);
      assertIncludes(await stream.callMethod("cancel_all_orders"), {
        result: { cancelled_count: 1 },
      });
    },
  );

  await context.test("the dead-man switch and the balances work", async () => {
    await placeInBothShards("fourth");
    assertIncludes(await send("GET", "balances?pair=BTC-USD"), { balances: [{ reserved: "1" }] });
    assertIncludes(await send("PUT", "dead-man-switch", { shard: 0, timeout_ms: 1000 }), {
      httpStatus: 200,
    });
    await waitUntil(async () => !(await listOpenIds()).includes("fourth-BTC-USD"));
  });

  await context.test("a subscriber learns that the shard delivers no updates", async () => {
    const stream = await other.openStream(SELLER);
    const subscribe = (params) => stream.callMethod("subscribe", params);
    assertIncludes(await subscribe({ channel: "account" }), { error: { code: "pruned" } });
    assertIncludes(await subscribe({ channel: "account", skip_pruned: true }), { type: "result" });
    await subscribe({ channel: "status" });
    const status = await waitUntil(() => stream.messages.find(({ type }) => type === "status"));
    assert.deepEqual(status.pruned_shards, [0]);
  });

  await context.test("FIX denies no order, and cancels on disconnect", async () => {
    await placeInBothShards("fifth");
    const client = new FixClient(other);
    await client.assertLogon("141=Y|8013=Y", "35=A");
    for (const [type, fields] of [
      ["H", "11=old|55=BTC-USD|54=2"],
      ["D", "11=old|55=BTC-USD|54=2|40=2|44=100|38=1"],
      ["F", "11=fix|41=fifth-BTC-USD|55=BTC-USD|54=2"],
    ])
      await client.assertExchange(type, fields, `35=j|372=${type}|380=0`);
    await client.assertExchange("D", "11=fix|55=SOL-USD|54=2|40=2|44=100|38=1", "150=0");
    client.socket.destroy();
    await waitUntil(async () => (await listOpenIds()).length === 0);
  });
});

test("a reset keeps a shard whose updates no node has, and reads the others again", async (context) => {
  const venue = await startPrunedVenue(context);
  venue.runCommand(`deposit 100 SOL -a ${SELLER}`);
  const placeBoth = (id) =>
    Promise.all([
      venue.placeOrder(id, "sell", "100", "1"),
      venue.placeOrder(`sol-${id}`, "sell", "100", "1", { pair: "SOL-USD" }),
    ]);
  const readLists = () =>
    Promise.all(["orders", "deposits"].map((target) => venue.sendRequest(SELLER, "GET", target)));
  const [, { receipt_id }] = await placeBoth("old");
  const lists = await readLists();
  assert.throws(() => venue.runCommand("gateway reset --keep-shard 0"));
  await venue.gateway.sendSignal("SIGTERM");
  assert.throws(() => venue.runCommand("gateway reset --keep-shard 9"));
  venue.runCommand("gateway reset --keep-shard 0");
  await venue.startGateway();
  assert.deepEqual(await readLists(), lists);
  assertIncludes(await placeBoth("old"), [{ duplicate: true }, { duplicate: true, receipt_id }]);
  assertIncludes(await placeBoth("new"), [{ duplicate: false }, { duplicate: false }]);

  await venue.gateway.sendSignal("SIGTERM");
  venue.runCommand("gateway reset --keep-shard 1");
  await venue.startGateway();
  assertIncludes(await placeBoth("new"), [{ error: { code: "pruned" } }, { duplicate: true }]);
});

testKnownIssue(
  "a gateway with an empty disk accepts a new ID of an account whose feed is pruned",
  /"code":"pruned"/,
  async (context) => {
    const other = await (await startPrunedVenue(context)).addGateway(context);
    assertIncludes(await other.placeOrder("new", "sell", "100", "1"), { httpStatus: 200 });
  },
);

/** One client order ID in several shards, on several gateways and during a group's outage. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BUYER, SELLER, Venue } from "./harness.js";
import { assertIncludes, createOrder, waitUntil } from "./harness.js";

const PAIRS = ["BTC-USD", "SOL-USD"];

/** Each shard has its own four nodes. `BUYER` is in both shards, and `SELLER` only in shard 0. */
async function startVenue(context) {
  const venue = await Venue.start(context, undefined, "cluster up --cells 2");
  venue.runCommand(`deposit 1000 USD --pair SOL-USD -a ${BUYER}`);
  return venue;
}

function signalSecondGroup(venue, signal) {
  for (let index = 0; index < 8; index++) {
    const config = fs.readFileSync(venue.getPath(`nodes/node-${index}/node.toml`), "utf8");
    if (config.includes("groups = [1]")) venue.signalNode(index, signal);
  }
}

function placeBid(venue, id, shard) {
  return venue.placeOrder(id, "buy", "1", "1", { pair: PAIRS[shard] });
}

async function listOpenIds(venue) {
  const { orders } = await venue.sendRequest(BUYER, "GET", "orders");
  return orders.map((order) => order.client_order_id).sort();
}

test("an ID that two gateways get for different shards executes once", async (context) => {
  const venue = await startVenue(context);
  const venues = [venue, await venue.addGateway(context)];
  const ids = [...Array(20).keys()].map(String);
  for (const id of ids) {
    const answers = await Promise.all(venues.map((target, shard) => placeBid(target, id, shard)));
    assert.deepEqual(answers.map(({ httpStatus }) => httpStatus).sort(), [200, 409]);
    for (const [shard, { httpStatus, receipt_id }] of answers.entries()) {
      for (const target of venues)
        assertIncludes(await placeBid(target, id, shard), { httpStatus, receipt_id });
    }
  }
  assert.deepEqual(await listOpenIds(venue), ids.sort());
});

test("requests keep their order while two gateways fence each other", async (context) => {
  const venue = await startVenue(context);
  const sendCalls = async (target, shard) => {
    const stream = await target.openStream(BUYER);
    for (let index = 0; index < 500; index++) {
      const id = `${shard}-${index}`;
      stream.sendCall("place_order", createOrder(id, "buy", "1", "1", { pair: PAIRS[shard] }));
      const parameters = index % 2 ? {} : { client_order_id: `cancel-${id}` };
      stream.sendCall("cancel_order", parameters, `client:${id}`);
      await sleep(2);
    }
    await waitUntil(() => stream.messages.length === 1000);
    assert.deepEqual(stream.messages.filter(({ type }) => type !== "result").slice(0, 3), []);
  };
  await Promise.all([venue, await venue.addGateway(context)].map(sendCalls));
  assert.deepEqual(await listOpenIds(venue), []);
});

test("a group's outage stops only new orders of its accounts on a new gateway", async (context) => {
  const venue = await startVenue(context);
  await venue.placeOrder("ask", "sell", "100", "1");
  await placeBid(venue, "reused", 1);
  await placeBid(venue, "first", 0);
  signalSecondGroup(venue, "SIGSTOP");
  let reused;
  try {
    const standby = await venue.addGateway(context);
    const overtaken = placeBid(standby, "overtaken", 0);
    assertIncludes(await standby.placeOrder("next-ask", "sell", "100", "1"), { httpStatus: 200 });
    assertIncludes(await placeBid(standby, "first", 0), { httpStatus: 200, duplicate: true });
    assertIncludes(await placeBid(venue, "second", 0), { httpStatus: 200 });
    const cancel = (target) => standby.sendRequest(BUYER, "DELETE", target);
    assertIncludes(await cancel("orders/client:first?client_order_id=cancel"), { httpStatus: 200 });
    assertIncludes(await cancel("orders?pair=BTC-USD&client_order_id=all"), { cancelled_count: 1 });
    assertIncludes(await overtaken, { error: { code: "not_executed" } });
    reused = placeBid(standby, "reused", 0);
    await standby.sendRequest(SELLER, "DELETE", "orders/client:ask");
  } finally {
    signalSecondGroup(venue, "SIGCONT");
  }
  assertIncludes(await reused, { httpStatus: 409 });
  assert.deepEqual(await listOpenIds(venue), ["reused"]);
});

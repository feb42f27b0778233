/** A client order ID executes once across shards. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClockWrapper } from "./clock.js";
import { FixClient } from "./fix_client.js";
import {
  EXECUTABLE,
  FREE_PORTS,
  SELLER,
  TIMEOUT_MS,
  Venue,
  assertIncludes,
  createOrder,
  waitUntil,
} from "./harness.js";
import { addProxiedGateway, waitForAnswers } from "./proxy.js";

/** By shard. */
const PAIRS = ["BTC-USD", "SOL-USD"];

function placeAsk(venue, id, shard) {
  return venue.placeOrder(id, "sell", "100", "1", { pair: PAIRS[shard] });
}

/** Nodes 0 to 3 run shard 0, and nodes 4 to 7 run shard 1. */
function startCluster(context, markets = undefined) {
  const venue = new Venue();
  context.after(async () => {
    await venue.gateway?.sendSignal("SIGKILL");
    venue.runCommand("cluster down");
    fs.rmSync(venue.directory, { recursive: true, maxRetries: 3 });
  });
  if (markets) fs.writeFileSync(`${venue.directory}/markets.csv`, markets);
  venue.runCommand(`cluster up --cells 2${markets ? " --markets markets.csv" : ""}`);
  return venue;
}

/** Shard 1 is the home shard of `SELLER`. */
async function startVenue(context, markets = undefined) {
  const venue = startCluster(context, markets);
  venue.runCommand(`deposit 1000 SOL -a ${SELLER}`);
  await sleep(1500);
  venue.runCommand(`deposit 1000 BTC -a ${SELLER}`);
  venue.runCommand(`gateway init -a ${SELLER} ${FREE_PORTS}`);
  await venue.startGateway();
  return venue;
}

async function stallShard(venue, shard, run) {
  const nodes = [4 * shard, 4 * shard + 1, 4 * shard + 2];
  nodes.forEach((index) => venue.signalNode(index, "SIGSTOP"));
  try {
    await run();
  } finally {
    nodes.forEach((index) => venue.signalNode(index, "SIGCONT"));
  }
}

function waitForCancellation(venue, id) {
  return waitUntil(
    async () =>
      (await venue.sendRequest(SELLER, "GET", `orders/client:${id}`)).status === "cancelled",
  );
}

/** Returns the records of the raw feeds of `SELLER`. */
async function listRecords(venue) {
  const records = [];
  for (const shard of PAIRS.keys())
    for (let index = 1; ; index++) {
      const response = await venue.fetchResponse(SELLER, "GET", `receipts/${shard}-${index}`);
      if (response.status === 404) break;
      records.push(...(await response.json()).update.records);
    }
  return records;
}

/** Logs on, cancels in all pairs, and waits for a report or a BusinessMessageReject. */
function sendMassCancel(venue, ...ids) {
  const client = new FixClient(venue);
  client.sendMessage("A", `141=Y|98=0|108=30|554=${client.token}`);
  for (const id of ids) client.sendMessage("q", `11=${id}|530=7`);
  let received = "";
  client.socket.on("data", (data) => (received += data));
  return waitUntil(() => /\D35=[jr]/.test(received));
}

test("of two concurrent orders with one ID for two shards, one executes", async (context) => {
  const venue = await startVenue(context);
  const venues = [venue, await venue.addGateway(context)];
  for (let index = 0; index < 20; index++) {
    const sendOrders = (targets) =>
      Promise.all(targets.map((target, shard) => placeAsk(target, `${index}`, shard)));
    const answers = await sendOrders(venues);
    assert.deepEqual(answers.map(({ httpStatus }) => httpStatus).sort(), [200, 409]);
    assertIncludes(
      await sendOrders(venues.toReversed()),
      answers.map(({ httpStatus, receipt_id }) => ({ httpStatus, receipt_id })),
    );
  }
  assert.equal((await venue.sendRequest(SELLER, "GET", "orders")).orders.length, 20);
});

test("a new gateway refuses a stalled shard's IDs, and serves the home shard", async (context) => {
  const venue = await startVenue(context);
  const addGateway = () =>
    venue.addGateway(context, (config) => config.replace("= 10000", "= 3000"));
  const placeNewOrder = (target, id) =>
    waitUntil(async () => (await placeAsk(target, id, 1)).order);
  await placeNewOrder(venue, "home");
  await stallShard(venue, 0, async () => placeNewOrder(await addGateway(), "without-claims"));
  await waitUntil(async () => (await placeAsk(venue, "claimed", 0)).order);
  await stallShard(venue, 0, async () => {
    const standby = await addGateway();
    await placeNewOrder(standby, "new");
    assertIncludes(await placeAsk(standby, "claimed", 1), { httpStatus: 409 });
  });
  await stallShard(venue, 1, async () =>
    assertIncludes(await placeAsk(await addGateway(), "home", 0), { httpStatus: 503 }),
  );
});

test("a cancellation without an ID executes while the home shard stalls", async (context) => {
  const venue = await startVenue(context);
  await placeAsk(venue, "ask", 0);
  await stallShard(venue, 1, async () => {
    const blocked = placeAsk(venue, "blocked", 0);
    const cancellation = venue.sendRequest(SELLER, "DELETE", "orders/client:ask");
    assertIncludes(await Promise.race([blocked, cancellation]), { order: { status: "cancelled" } });
    await blocked;
  });
});

test("requests that wait for a stalled home shard delay no cancellation without a claim", async (context) => {
  const venue = await startVenue(context);
  for (const id of ["a", "b", "c"])
    await waitUntil(async () => (await placeAsk(venue, id, 0)).order);
  const [stream, client] = [await venue.openStream(SELLER), new FixClient(venue)];
  await client.assertLogon("141=Y", "35=A");
  await stallShard(venue, 1, async () => {
    const ids = [
      stream.sendCall("place_order", createOrder("blocked", "sell", "100", "1")),
      stream.sendCall("cancel_order", {}, "client:absent"),
      stream.sendCall("cancel_order", { client_order_id: "cancel-a" }, "client:a"),
      stream.sendCall("cancel_order", {}, "client:a"),
    ];
    assertIncludes(await waitForAnswers(stream, ids), [
      ...Array(3).fill({ error: { code: "not_executed" } }),
      { result: { order: { status: "cancelled" } } },
    ]);
    client.sendMessage("F", "11=cancel-b|41=b|55=BTC-USD|54=2");
    client.sendMessage("q", "11=all|530=7");
    for (const id of ["b", "c"]) await waitForCancellation(venue, id);
  });
  const other = await venue.addGateway(context);
  assertIncludes(await other.sendRequest(SELLER, "GET", "orders"), { orders: [] });
});

test("a cancellation with a used ID does not execute while the home shard stalls", async (context) => {
  const venue = await startVenue(context);
  const standby = await venue.addGateway(context);
  await waitUntil(async () => (await placeAsk(standby, "ask", 0)).order);
  // The standby must not read the home shard's record of the ID "used".
  await standby.gateway.sendSignal("SIGTERM");
  await waitUntil(async () => (await placeAsk(venue, "used", 1)).order);
  const cancelOrder = () =>
    standby.sendRequest(SELLER, "DELETE", "orders/client:ask?client_order_id=used");
  await stallShard(venue, 1, async () => {
    await standby.startGateway();
    assertIncludes(await cancelOrder(), { error: { code: "not_executed" } });
  });
  await waitUntil(async () => (await cancelOrder()).httpStatus === 409);
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:ask"), { status: "open" });
});

test("a refused cancellation stays refused while the home shard stalls", async (context) => {
  const venue = await startVenue(context);
  const standby = await venue.addGateway(context);
  await waitUntil(async () => (await placeAsk(standby, "first", 0)).order);
  await standby.gateway.sendSignal("SIGTERM");
  const assertRefusal = async (target) => {
    const client = new FixClient(target);
    await client.assertLogon("141=Y", "35=A");
    await client.assertExchange("F", "11=cancel|41=ask|55=BTC-USD|54=2", "35=9");
    return client;
  };
  const client = await assertRefusal(venue);
  await waitUntil(async () => (await placeAsk(venue, "ask", 0)).order);
  await stallShard(venue, 1, async () => {
    await standby.startGateway();
    await standby.sendRequest(SELLER, "GET", `orders?pair=${PAIRS[0]}`);
    await assertRefusal(standby);
  });
  await client.assertExchange("q", "11=cancel|530=7", "35=r|531=0");
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:ask"), { status: "open" });
});

test("a mass cancel with a refused ID executes nothing while the home shard stalls", async (context) => {
  const venue = await startVenue(context);
  const standby = await venue.addGateway(context, (config) => config.replace("= 10000", "= 4000"));
  await waitUntil(async () => (await placeAsk(standby, "first", 0)).order);
  await standby.gateway.sendSignal("SIGTERM");
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("F", "11=all|41=absent|55=BTC-USD|54=2", "35=9");
  await waitUntil(async () => (await placeAsk(venue, "ask", 0)).order);
  await stallShard(venue, 1, async () => {
    await standby.startGateway();
    await sendMassCancel(standby, "all");
  });
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:ask"), { status: "open" });
});

test("a standby that is cut off from the home shard cancels only orders with known claims", async (context) => {
  const venue = await startVenue(context);
  const standby = await addProxiedGateway(context, venue, undefined, [4, 5, 6, 7]);
  await waitUntil(async () => (await placeAsk(standby, "own", 0)).order);
  standby.proxy.setState("closed");
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("F", "11=all|41=absent|55=BTC-USD|54=2", "35=9");
  await waitUntil(async () => (await placeAsk(venue, "newer", 0)).order);
  await sendMassCancel(standby, "all", "new");
  await waitForCancellation(venue, "own");
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:newer"), { status: "open" });
});

test("a restarted gateway cancels in all pairs while the home shard stalls", async (context) => {
  const venue = await startVenue(context);
  await waitUntil(async () => (await placeAsk(venue, "ask", 0)).order);
  await stallShard(venue, 1, async () => {
    await venue.gateway.sendSignal("SIGTERM");
    await venue.startGateway();
    await sendMassCancel(venue, "all");
    assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:ask"), {
      status: "cancelled",
    });
  });
});

test(
  "known issue: a mass cancel with a used ID cancels nothing while the home shard stalls",
  { todo: true },
  async (context) => {
    const venue = await startVenue(context);
    const standby = await venue.addGateway(context);
    await waitUntil(async () => (await placeAsk(standby, "ask", 0)).order);
    await standby.gateway.sendSignal("SIGTERM");
    await waitUntil(async () => (await placeAsk(venue, "used", 1)).order);
    await stallShard(venue, 1, async () => {
      await standby.startGateway();
      await sendMassCancel(standby, "used");
    });
    assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:ask"), { status: "open" });
  },
);

test("a repeated mass cancel whose end has stalled delays no later one", async (context) => {
  // The account is not registered in shard 2, so that part never has an outcome.
  const rows = ["BTC", "SOL", "ETH"].map((base, shard) => `${base}-USD,${base},USD,1,1,${shard}`);
  const markets = ["pair,base,quote,tick_size,lot_size,shard", ...rows].join("\n");
  const direct = await startVenue(context, markets);
  const venue = await addProxiedGateway(
    context,
    direct,
    (config) => config.replace("= 10000", `= ${2 * TIMEOUT_MS}`),
    [4, 5, 6, 7],
  );
  await placeAsk(venue, "ask", 0);
  const client = new FixClient(venue);
  await client.assertExchange("A", `141=Y|98=0|108=300|554=${client.token}`, "35=A");
  venue.proxy.setState("stalled");
  client.sendMessage("q", "11=first-mass-cancel|530=7");
  client.sendMessage("D", "11=later|55=BTC-USD|54=2|40=2|44=100|38=1");
  const headers = { Authorization: `Bearer ${client.token}` };
  // First the parts are pending, then no call during a read of the feeds, and then the last event.
  for (const count of ["[1-9]", "0", "1"])
    await venue.proxy.alternateUntil(async () => {
      const response = await fetch(`http://${venue.addresses.http_address}/metrics`, { headers });
      return RegExp(`^qcx_gateway_pending_requests ${count}$`, "m").test(await response.text());
    });
  assertIncludes(await direct.sendRequest(SELLER, "GET", "orders/client:later"), {
    status: "open",
  });
  client.sendMessage("q", "11=first-mass-cancel|530=7");
  client.sendMessage("q", "11=second|530=7");
  await waitForCancellation(direct, "later");
});

test("a read_only client gets the outcome of an executed request", async (context) => {
  const venue = await Venue.start(context);
  const { receipt_id } = await placeAsk(venue, "ask", 0);
  const other = await venue.addGateway(context, (config) =>
    config.replace("read_only = false", "read_only = true"),
  );
  assertIncludes(await placeAsk(other, "ask", 0), { httpStatus: 200, duplicate: true, receipt_id });
  assertIncludes(await placeAsk(other, "new", 0), { httpStatus: 403 });
});

test("a client without can_withdraw is denied no executed debit, and sends no event", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 USD --shard 1 -a ${SELLER}`);
  const permitted = await venue.addGateway(context, (config) =>
    config.replace("can_withdraw = false", "can_withdraw = true"),
  );
  for (const [path, terms, createExpected] of [
    ["withdrawals", { shard: 1, address: "a" }, (receipt_id) => ({ duplicate: true, receipt_id })],
    [
      "transfers",
      { source_shard: 1, destination_shard: 0 },
      (receipt_id) => ({ error: { code: "unknown", receipt_id } }),
    ],
  ]) {
    const sendDebit = (target, client_order_id) =>
      target.sendRequest(SELLER, "POST", path, {
        client_order_id,
        asset: "USD",
        amount: "1",
        ...terms,
      });
    const { receipt_id } = await sendDebit(permitted, path);
    const records = await listRecords(venue);
    assertIncludes(await sendDebit(venue, path), createExpected(receipt_id));
    assertIncludes(await sendDebit(venue, "new"), { httpStatus: 403 });
    assert.deepEqual(await listRecords(venue), records);
  }
});

test("a read_only client records no refusal", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("F", "11=refused|41=absent|55=BTC-USD|54=2", "35=9");
  const other = await venue.addGateway(context, (config) =>
    config.replace("read_only = false", "read_only = true"),
  );
  const records = await listRecords(other);
  assertIncludes(await placeAsk(other, "refused", 1), { httpStatus: 403 });
  assert.deepEqual(await listRecords(other), records);
});

test("a read_only client has at most 1,024 waiting refusals", async (context) => {
  const venue = await addProxiedGateway(context, await Venue.start(context), (config) =>
    config.replace("read_only = false", "read_only = true").replace(TIMEOUT_MS, 2 * TIMEOUT_MS),
  );
  const stream = await venue.openStream(SELLER);
  venue.proxy.setState("stalled");
  const ids = Array.from({ length: 1025 }, (_, index) =>
    stream.sendCall("place_order", createOrder(`${index}`, "sell", "100", "1")),
  );
  assertIncludes(await waitForAnswers(stream, ids.slice(-1)), [{ error: { code: "unknown" } }]);
});

test("a key without the trade scope withdraws outside the home shard", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  const { public_key } = venue.runCommand("keygen qcx-local/gateway/api.key");
  venue.runCommand(`api-key add ${public_key} --scopes read,withdraw -a ${SELLER}`);
  const other = await venue.addGateway(context, (config) =>
    config
      .replace(/key_file.*/, 'key_file = "api.key"')
      .replace("can_withdraw = false", "can_withdraw = true"),
  );
  const body = { client_order_id: "w", shard: 1, asset: "SOL", amount: "1", address: "a" };
  assertIncludes(await other.sendRequest(SELLER, "POST", "withdrawals", body), { httpStatus: 200 });
  assertIncludes(await placeAsk(other, "ask", 1), { httpStatus: 403 });
  assertIncludes(await venue.sendRequest(SELLER, "GET", "withdrawals"), {
    withdrawals: [{ amount: "1" }],
  });
});

test("a standby gateway reads the feeds before its first request", async (context) => {
  const venue = await Venue.start(context);
  const headers = { Authorization: `Bearer ${venue.getToken(SELLER)}` };
  const response = await fetch(`http://${venue.addresses.http_address}/metrics`, { headers });
  assert.match(await response.text(), /^qcx_gateway_followed_accounts 2$/m);
  await (await venue.addGateway(context)).placeOrder("cached-id", "sell", "100", "1");
  const journal = fs.openSync(venue.getPath("gateway/data/cache/0.jnl"));
  context.after(() => fs.closeSync(journal));
  const bytes = Buffer.alloc(1 << 16);
  await waitUntil(
    () => fs.readSync(journal, bytes, { position: 0 }) && bytes.includes("cached-id"),
  );
});

test("a key that is limited to one shard does not change the home shard", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  await placeAsk(venue, "used", 0);
  const gateways = [];
  for (const shard of [0, 1]) {
    const { public_key } = venue.runCommand(`keygen qcx-local/gateway/${shard}.key`);
    venue.runCommand(`api-key add ${public_key} --scopes read,trade --shard ${shard} -a ${SELLER}`);
    const editConfig = (config) => config.replace(/key_file.*/, `key_file = "${shard}.key"`);
    gateways.push(await venue.addGateway(context, editConfig));
  }
  assertIncludes(await placeAsk(gateways[0], "new", 0), { httpStatus: 200 });
  for (const shard of [0, 1]) {
    assertIncludes(await placeAsk(gateways[1], "used", shard), { httpStatus: 504 });
  }
  assertIncludes(await gateways[1].sendRequest(SELLER, "GET", "orders/client:used"), {
    httpStatus: 403,
  });
});

test("gateways agree on the home shard if a shard's clock lags", async (context) => {
  const venue = startCluster(context);
  await venue.killNodes(0, 1, 2, 3);
  const [executable, ...args] = [...createClockWrapper("-6"), EXECUTABLE, "cluster", "up"];
  execFileSync(executable, args, { cwd: venue.directory });
  venue.runCommand(`deposit 1000 SOL -a ${SELLER}`);
  venue.runCommand(`gateway init -a ${SELLER} ${FREE_PORTS}`);
  await venue.startGateway();
  await sleep(2500);
  // This registration is the later one, but has the earlier time.
  venue.runCommand(`deposit 1000 BTC -a ${SELLER}`);
  const venues = [await venue.addGateway(context), venue];
  // This needs the home shard, and writes no tag that would name it.
  for (const target of venues) await target.sendRequest(SELLER, "DELETE", "orders/client:absent");
  const answers = await Promise.all(venues.map((target, shard) => placeAsk(target, "ask", shard)));
  assert.deepEqual(answers.map(({ httpStatus }) => httpStatus).sort(), [200, 409]);
});

test("a revoked shard may have IDs without claims, unless a tag rules that out", async (context) => {
  const venue = startCluster(context);
  venue.runCommand(`deposit 1000 SOL -a ${SELLER}`);
  await sleep(1500);
  venue.runCommand(`deposit 1000 BTC -a ${SELLER}`);
  const { public_key } = venue.runCommand("keygen api.key");
  const addKey = `api-key add ${public_key} --scopes read,trade -a ${SELLER}`;
  venue.runCommand(addKey);
  venue.runCommand(`gateway init -a ${SELLER} --key api.key ${FREE_PORTS}`);
  // Like that of release 0.2.0, the cache gets the feed of shard 0 but no home shard.
  await stallShard(venue, 1, async () => {
    await venue.startGateway();
    await waitUntil(
      async () => (await venue.sendRequest(SELLER, "GET", `orders?pair=${PAIRS[0]}`)).orders,
    );
    await sleep(1000);
    await venue.gateway.sendSignal("SIGTERM");
  });
  venue.runCommand(`api-key revoke ${public_key} -a ${SELLER} --shard 0`);
  await venue.startGateway();
  assertIncludes(await placeAsk(venue, "ask", 1), { httpStatus: 504 });
  venue.runCommand(`${addKey} --shard 0`);
  await waitUntil(async () => (await placeAsk(venue, "ask", 1)).order);
});

test("an ID stays used when a disaster recovery loses its claim", async (context) => {
  const venue = await startVenue(context);
  const runOnNodes = (indexes, command) =>
    indexes.forEach((index) =>
      venue.runCommand(`${command} --config qcx-local/nodes/node-${index}/node.toml`),
    );
  const homeNodes = [4, 5, 6, 7];
  await waitUntil(async () => (await placeAsk(venue, "first", 1)).order);
  venue.runCommand("cluster down");
  runOnNodes(homeNodes, "backup backups");
  venue.runCommand("cluster up");
  await waitUntil(async () => (await placeAsk(venue, "ask", 0)).order);
  await venue.gateway.sendSignal("SIGKILL");
  venue.runCommand("cluster down");
  for (const index of homeNodes)
    fs.rmSync(venue.getPath(`nodes/node-${index}/data`), { recursive: true });
  runOnNodes(homeNodes, "restore backups");
  for (const step of ["join", "approve", "apply"])
    runOnNodes([...homeNodes, 0, 1, 2, 3], `disaster-recovery ${step} plan.json`);
  venue.runCommand("cluster up");
  let other;
  await stallShard(venue, 0, async () => {
    other = await venue.addGateway(context, (config) => config.replace("= 10000", "= 3000"));
    assert.match(`${(await placeAsk(other, "ask", 1)).error?.code}`, /^(not_executed|unknown)$/);
  });
  await waitUntil(async () => (await placeAsk(other, "new", 1)).order);
  assertIncludes(await placeAsk(other, "ask", 1), { httpStatus: 409 });
});

test(
  "known issue: a stalled home shard delays no order of another shard",
  { todo: true },
  async (context) => {
    const venue = await startVenue(context);
    await placeAsk(venue, "first", 0);
    await stallShard(venue, 1, async () =>
      assertIncludes(await placeAsk(venue, "second", 0), { httpStatus: 200 }),
    );
  },
);

test("the raw feed has one event for a client order ID", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  assertIncludes(await placeAsk(venue, "ask", 1), { httpStatus: 200 });
  const target = "orders/client:absent?client_order_id=refused";
  assertIncludes(await venue.sendRequest(SELLER, "DELETE", target), { httpStatus: 404 });
  const records = await listRecords(venue);
  assert.deepEqual(
    records.map(
      ({ tagged, executed }) => tagged?.event_tag.id ?? Object.keys(executed.event.action)[0],
    ),
    ["register", "deposit", "ask", "refused", "register", "deposit", "ask", "place"],
  );
});

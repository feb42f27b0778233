/** A client order ID executes once across shards. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { PAIRS, listRecords, placeAsk, stallShard, startCluster, startVenue } from "./cells.js";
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

test("gateways agree on the home shard if an event precedes a registration", async (context) => {
  const venue = startCluster(context);
  const depositArguments = `deposit 1000 BTC -a ${SELLER}`;
  venue.runCommand(`${depositArguments} --propose deposit.json`);
  const keys = fs
    .readdirSync(venue.getPath("keys"))
    .filter((name) => /^custodian-.*key$/.test(name));
  for (const key of keys)
    venue.runCommand(`approve deposit.json --key qcx-local/keys/${key} --yes`);
  assert.throws(() => venue.runCommand(`submit deposit.json --key qcx-local/keys/${keys[0]}`), {
    stdout: /unknown_account/,
  });
  await sleep(1500);
  venue.runCommand(`deposit 1000 SOL -a ${SELLER}`);
  venue.runCommand(`gateway init -a ${SELLER} ${FREE_PORTS}`);
  await venue.startGateway();
  // This needs the home shard, and writes no tag that would name it.
  const findHomeShard = (target) => target.sendRequest(SELLER, "DELETE", "orders/client:absent");
  await findHomeShard(venue);
  venue.runCommand(depositArguments);
  const other = await venue.addGateway(context);
  await findHomeShard(other);
  // Only an order outside the home shard has a claim, which is a second tag.
  assertIncludes(await placeAsk(other, "ask", 0), { httpStatus: 200 });
  assert.equal((await listRecords(venue)).filter(({ tagged }) => tagged).length, 2);
  const answers = await Promise.all(
    [other, venue].map((target, shard) => placeAsk(target, "same", shard)),
  );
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
    runOnNodes([...homeNodes, 0, 1, 2, 3], `disaster-recovery ${step} plan.json --lost-group 0`);
  venue.runCommand("cluster up");
  let other;
  await stallShard(venue, 0, async () => {
    other = await venue.addGateway(context, (config) => config.replace("= 10000", "= 3000"));
    assert.match(`${(await placeAsk(other, "ask", 1)).error?.code}`, /^(not_executed|unknown)$/);
  });
  await waitUntil(async () => (await placeAsk(other, "new", 1)).order);
  assertIncludes(await placeAsk(other, "ask", 1), { httpStatus: 409 });
});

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

/** The ID of a withdrawal or a transfer executes once in the whole venue. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { listRecords, placeAsk, stallShard, startCluster } from "./cells.js";
import { FREE_PORTS, SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { startRelease } from "./release_fixtures.js";
import { addGatewayWithKey, applySettings } from "./settings.js";

const MARKETS = [
  "pair,base,quote,tick_size,lot_size,shard",
  ...["BTC", "SOL", "ETH"].map((base, shard) => `${base}-USD,${base},USD,1,1,${shard}`),
].join("\n");

function withdraw(venue, client_order_id, shard, account = SELLER) {
  const body = { client_order_id, shard, asset: "USD", amount: "1", address: "a" };
  return venue.sendRequest(account, "POST", "withdrawals", body);
}

function transfer(venue, client_order_id, source_shard) {
  const shards = { source_shard, destination_shard: (source_shard + 1) % 3 };
  const body = { client_order_id, ...shards, asset: "USD", amount: "1" };
  return venue.sendRequest(SELLER, "POST", "transfers", body);
}

async function startVenue(context) {
  const venue = await Venue.start(context, applySettings({ can_withdraw: true }), MARKETS);
  for (const shard of [0, 1, 2]) venue.runCommand(`deposit 1000 USD --shard ${shard} -a ${SELLER}`);
  return venue;
}

/** Shard 0 and shard 1 run on separate nodes. */
async function startCells(context) {
  const venue = startCluster(context);
  for (const shard of [0, 1]) venue.runCommand(`deposit 1000 USD --shard ${shard} -a ${SELLER}`);
  venue.runCommand(`gateway init -a ${SELLER} ${FREE_PORTS}`);
  const path = venue.getPath("gateway/gateway.toml");
  const settings = applySettings({ can_withdraw: true, request_timeout_ms: 5000 });
  fs.writeFileSync(path, settings(fs.readFileSync(path, "utf8")));
  await venue.startGateway();
  return venue;
}

test("of racing debits with one ID for different shards, exactly one executes", async (context) => {
  const venue = await startVenue(context);
  const gateways = [venue, await venue.addGateway(context), await venue.addGateway(context)];
  const roundCount = 24;
  for (let index = 0; index < roundCount; index++) {
    // Every second round leaves out shard 0, whose debit needs no reservation and would win.
    const shards = index % 2 ? [1, 2] : [0, 1, 2];
    const sendDebits = (offset) =>
      Promise.all(
        shards.map((shard) => {
          const sendDebit = (index + shard) % 3 ? withdraw : transfer;
          return sendDebit(gateways[(shard + offset) % 3], `${index}`, shard);
        }),
      );
    const answers = await sendDebits(0);
    assert.deepEqual(
      answers.map(({ httpStatus }) => httpStatus).sort(),
      shards.map((_, position) => (position ? 409 : 200)),
    );
    assertIncludes(
      await sendDebits(1),
      answers.map(({ httpStatus, receipt_id }) => ({ httpStatus, receipt_id })),
    );
  }
  const { withdrawals } = await venue.sendRequest(SELLER, "GET", "withdrawals");
  const { transfers } = await venue.sendRequest(SELLER, "GET", "transfers");
  const debits = [...withdrawals, ...transfers.filter(({ kind }) => kind === "transfer_out")];
  assert.equal(debits.length, roundCount);
});

test("only a debit outside shard 0 that can execute reserves its ID", async (context) => {
  const venue = await Venue.start(context, applySettings({ can_withdraw: true }));
  venue.runCommand(`deposit 10 USD --shard 0 -a ${SELLER}`);
  assertIncludes(await withdraw(venue, "first", 1), { httpStatus: 403 });
  venue.runCommand(`deposit 10 USD --shard 1 -a ${SELLER}`);
  const body = { client_order_id: "first", shard: 1, asset: "USD", amount: "1" };
  for (const terms of [{ address: "a".repeat(999) }, { address: "a", asset: "X" }])
    assertIncludes(await venue.sendRequest(SELLER, "POST", "withdrawals", { ...body, ...terms }), {
      httpStatus: 400,
    });
  assertIncludes(await withdraw(venue, "first", 0), { httpStatus: 200 });
  for (const duplicate of [false, true])
    assertIncludes(await withdraw(venue, "second", 1), { httpStatus: 200, duplicate });
  assertIncludes(await placeAsk(venue, "second", 0), { httpStatus: 409 });
  const ids = (await listRecords(venue)).flatMap(({ tagged }) => tagged?.event_tag.id ?? []);
  assert.deepEqual(ids, ["first", "second", "second"]);
});

test("a debit needs the withdraw or trade scope in shard 0, and says so", async (context) => {
  const venue = await Venue.start(context, applySettings({ can_withdraw: true }));
  venue.runCommand(`deposit 10 USD --shard 1 -a ${SELLER}`);
  const addGateway = (scopes) =>
    addGatewayWithKey(context, venue, SELLER, [scopes, "read,withdraw"]);
  const reading = await addGateway("read");
  for (const [gateway, cause] of [
    [reading, /qcx api-key add/],
    [await addGateway(null), /read scope in every shard/],
  ]) {
    const { error } = await withdraw(gateway, "refused", 1);
    assert.equal(error.code, "forbidden");
    assert.match(error.message, cause);
  }
  for (const scopes of ["read,withdraw", "read,trade"]) {
    const { receipt_id } = await withdraw(await addGateway(scopes), scopes, 1);
    assertIncludes(await withdraw(reading, scopes, 1), { duplicate: true, receipt_id });
  }
  assert.equal((await venue.sendRequest(SELLER, "GET", "withdrawals")).withdrawals.length, 2);
});

test("a debit depends only on its own shard and on shard 0", async (context) => {
  const venue = await startCells(context);
  const { receipt_id } = await waitUntil(async () => {
    const answer = await withdraw(venue, "executed", 1);
    return answer.receipt_id && answer;
  });
  await venue.gateway.sendSignal("SIGTERM");
  await stallShard(venue, 1, async () => {
    await venue.startGateway();
    await waitUntil(async () => (await withdraw(venue, "first", 0)).receipt_id);
    assertIncludes(await withdraw(venue, "executed", 0), { httpStatus: 409 });
  });
  await stallShard(venue, 0, async () => {
    assertIncludes(await withdraw(venue, "executed", 1), { duplicate: true, receipt_id });
    assert.match((await withdraw(venue, "second", 1)).error.code, /^(not_executed|unknown)$/);
  });
  assert.equal((await venue.sendRequest(SELLER, "GET", "withdrawals")).withdrawals.length, 2);
});

test("an ID stays used when a disaster recovery loses its reservation", async (context) => {
  const venue = await startCells(context);
  const runOnNodes = (indexes, command) =>
    indexes.forEach((index) =>
      venue.runCommand(`${command} --config qcx-local/nodes/node-${index}/node.toml`),
    );
  const lostNodes = [0, 1, 2, 3];
  venue.runCommand("cluster down");
  runOnNodes(lostNodes, "backup backups");
  venue.runCommand("cluster up");
  await waitUntil(async () => (await withdraw(venue, "paid", 1)).receipt_id);
  await venue.gateway.sendSignal("SIGKILL");
  venue.runCommand("cluster down");
  for (const index of lostNodes)
    fs.rmSync(venue.getPath(`nodes/node-${index}/data`), { recursive: true });
  runOnNodes(lostNodes, "restore backups");
  for (const step of ["join", "approve", "apply"])
    runOnNodes([...lostNodes, 4, 5, 6, 7], `disaster-recovery ${step} plan.json --lost-group 0`);
  venue.runCommand("cluster up");
  let other;
  await stallShard(venue, 1, async () => {
    other = await venue.addGateway(context);
    assert.match(`${(await withdraw(other, "paid", 0)).error?.code}`, /^(not_executed|unknown)$/);
  });
  await waitUntil(async () => (await withdraw(other, "new", 0)).receipt_id);
  assertIncludes(await withdraw(other, "paid", 0), { httpStatus: 409 });
});

for (const version of ["0.2.0", "0.3.0"])
  test(`the IDs of debits of release ${version} stay used in all shards`, async (context) => {
    const { venue, answers } = await startRelease(context, version);
    const standby = await venue.addGateway(context, applySettings({ request_timeout_ms: 3000 }));
    const debits = answers.exchanges.filter(({ request }) => request[2] === "withdrawals");
    assert.equal(debits.length, 2);
    for (const { request } of debits) {
      const [account, , , { client_order_id, shard }] = request;
      const { error } = await waitUntil(async () => {
        const answer = await withdraw(standby, client_order_id, 1 - shard, account);
        return ![503, 504].includes(answer.httpStatus) && answer;
      });
      assert.equal(error?.code, "client_order_id_conflict");
    }
  });

/**
 * Writes the fixture of the release whose program is `QCX_EXECUTABLE` into the new directory
 * crates/qcx/tests/release_fixtures/VERSION. Each release runs this once:
 *
 *     QCX_EXECUTABLE=PATH node tests/create_release_fixture.js VERSION
 */

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import {
  BUYER,
  EXECUTABLE,
  FREE_PORTS,
  SELLER,
  TIMEOUT_MS,
  createOrder,
  waitUntil,
} from "./harness.js";
import { Initiator } from "./initiator.js";
import { NODES, configureArchive, createVenue, getFixturePath } from "./release_fixtures.js";

const version = process.argv[2];
assert.match(`${version}`, /^\d+\.\d+\.\d+$/, "the argument must be a version");
/** Release 0.1.0 has no bots and no venue controls. */
const hasControls = version !== "0.1.0";
/** Sealing, stops, fee tiers, price protection, grants and funded orders came with 0.4.0. */
const hasRulesVersion5 = !["0.1.0", "0.2.0", "0.3.0"].includes(version);
const [BOT_ACCOUNT, FROZEN_ACCOUNT, STOP_ACCOUNT] = [3, 4, 5];
const TIMER_DELAY = "1m";

/** Runs commands and requests, and keeps those that a later release must answer in the same way. */
class Recorder {
  answers = { audits: [], reads: [], events: [], receipts: [], exchanges: [] };
  #lastId = 1000;

  constructor(venue) {
    this.venue = venue;
  }

  getAnswer(command, expectedCode = 0) {
    const args = `${command} --json --timeout ${TIMEOUT_MS}ms`.split(" ");
    const { status, stdout } = spawnSync(EXECUTABLE, args, { cwd: this.venue.directory });
    assert.equal(status, expectedCode, `qcx ${command}: ${stdout}`);
    return { command, exit_code: status, output: JSON.parse(stdout) };
  }

  /** Returns the event's ID. */
  recordEvent(command, expectedCode = 0) {
    const id = ++this.#lastId;
    const receipt = `receipts/${id}.json`;
    const answer = this.getAnswer(`${command} --id ${id} --receipt ${receipt}`, expectedCode);
    this.answers.events.push({ ...answer, command: `${command} --id ${id}` });
    return id;
  }

  async recordExchange(expectedStatus, ...request) {
    const response = await this.venue.fetchResponse(...request);
    const body = await response.json();
    assert.equal(response.status, expectedStatus, JSON.stringify({ request, body }));
    this.answers.exchanges.push({ request, response: { httpStatus: response.status, ...body } });
  }
}

/** Recreates the cluster with an interval that gives a small venue several checkpoints. */
function startCluster(venue) {
  const genesis = fs.readFileSync(venue.getPath("genesis.toml"), "utf8");
  fs.writeFileSync(venue.getPath("genesis.toml"), genesis.replace("= 100000", "= 1000"));
  for (const index of NODES)
    venue.runCommand(`init --config qcx-local/nodes/node-${index}/node.toml`);
  for (const name of ["archive", "backups", "receipts"]) fs.mkdirSync(`${venue.directory}/${name}`);
  configureArchive(venue);
  venue.runCommand("cluster up");
}

function createAccountsAndListings(venue) {
  for (const command of [
    `deposit 100 BTC -a ${SELLER}`,
    `deposit 1000000 USD --shard 0 -a ${BUYER}`,
    `deposit 1000 SOL -a ${SELLER}`,
    `deposit 100000 USD --shard 1 -a ${BUYER}`,
    `deposit 100 ETH -a ${BOT_ACCOUNT}`,
    `deposit 500 USD --shard 1 -a ${FROZEN_ACCOUNT}`,
    "admin set-rules BTC-USD --maker-fee-ppm 100 --taker-fee-ppm 500 --price-band 1 10000",
    "admin list-asset DOGE --shard 1",
    "admin list-pair DOGE USD --shard 1 --tick-size 0.001 --lot-size 1 --min-notional 1",
    `deposit 100000 DOGE --shard 1 -a ${SELLER}`,
  ])
    venue.runCommand(command);
  for (const [name, scopes] of Object.entries({ trade: "read,trade", revoked: "read,trade" })) {
    const { public_key } = venue.runCommand(`keygen qcx-local/keys/${name}.key`);
    venue.runCommand(`api-key add ${public_key} --scopes ${scopes} -a ${BUYER}`);
    if (name === "revoked") venue.runCommand(`api-key revoke ${public_key} -a ${BUYER}`);
  }
}

function recordTrading(recorder) {
  const ask = recorder.recordEvent(`order sell 5 BTC-USD -p 500 -a ${SELLER}`);
  recorder.recordEvent(`order sell 2 BTC-USD -p 501 --tif post-only -a ${SELLER}`);
  recorder.recordEvent(`order buy 1 BTC-USD -p 500 -a ${BUYER} --key qcx-local/keys/trade.key`);
  recorder.recordEvent(`order buy 0.5 BTC-USD --market -a ${BUYER}`);
  recorder.recordEvent(`reduce ${ask} BTC-USD --by 0.5 -a ${SELLER}`);
  const bid = recorder.recordEvent(`order buy 1 BTC-USD -p 50 -a ${BUYER}`);
  recorder.recordEvent(`replace ${bid} buy 2 BTC-USD -p 51 -a ${BUYER}`);
  recorder.recordEvent(`order buy 1000000 BTC-USD -p 50 -a ${BUYER}`, 3);
  recorder.recordEvent(`order sell 1000 DOGE-USD -p 0.25 -a ${SELLER}`);
  recorder.recordEvent(`order buy 400 DOGE-USD -p 0.25 --tif fok -a ${BUYER}`);
  const cancelled = recorder.recordEvent(`order sell 1 SOL-USD -p 90 -a ${SELLER}`);
  recorder.recordEvent(`cancel ${cancelled} SOL-USD -a ${SELLER}`);
  recorder.recordEvent(`withdraw 7 USD --shard 0 --to address-1 -a ${BUYER}`);
  recorder.recordEvent(`transfer 11 USD --from BTC-USD --to SOL-USD -a ${BUYER}`);
  recorder.venue.runCommand(`admin collect-fees USD --shard 0 -a ${SELLER}`);
  if (!hasControls) return;
  const { public_key } = recorder.venue.runCommand("keygen qcx-local/keys/new-owner.key");
  for (const command of [
    `account reverse-deposit 100 USD --shard 1 -a ${FROZEN_ACCOUNT}`,
    `account set-owner-key ${public_key} -a ${FROZEN_ACCOUNT}`,
    `account freeze -a ${FROZEN_ACCOUNT}`,
    "admin set-tick-size ETH-USD 0.1",
  ])
    recorder.venue.runCommand(command);
}

/** No other account trades at these prices, so the stops still wait when the venue is killed. */
function recordRulesVersion5(recorder) {
  const { venue } = recorder;
  const { public_key } = venue.runCommand("keygen qcx-local/keys/grant.key");
  for (const command of [
    "deposit 10 BTC",
    "deposit 1000 USD --shard 0",
    `api-key add ${public_key} --scopes read,trade`,
    "admin set-fee-tier --pair BTC-USD --maker-rebate-ppm 50 --taker-fee-ppm 300",
  ])
    venue.runCommand(`${command} -a ${STOP_ACCOUNT}`);
  venue.runCommand("admin set-protection DOGE-USD --mode limit-only --band-percent 90");
  for (const order of [
    "sell 1 BTC-USD -p 2 --stop-price 3",
    "sell 1 BTC-USD --market --stop-price 4 --take-profit 9000",
    "buy 5 SOL-USD -p 0.5 --auto-fund --key qcx-local/keys/grant.key",
  ])
    recorder.recordEvent(`order ${order} -a ${STOP_ACCOUNT}`);
}

/** Only the order at 2000 outlives the timers, which are due after the venue has been killed. */
function armTimers(venue) {
  const placeAsk = (terms) => venue.runCommand(`order sell 1 ETH-USD ${terms} -a ${BOT_ACCOUNT}`);
  placeAsk(`-p 2000 --good-till 2200-01-01T00:00:00Z${hasControls ? " --bot 1" : ""}`);
  placeAsk(`-p 2001 --good-till ${TIMER_DELAY}`);
  if (!hasControls) return;
  placeAsk("-p 2002 --bot 2");
  venue.runCommand(`dead-man-switch arm ${TIMER_DELAY} --shard 0 --bot 2 -a ${BOT_ACCOUNT}`);
}

async function startGateway(venue) {
  venue.runCommand(`gateway init -a ${SELLER} -a ${BUYER} ${FREE_PORTS}`);
  const configPath = venue.getPath("gateway/gateway.toml");
  const config = fs.readFileSync(configPath, "utf8");
  fs.writeFileSync(configPath, config.replaceAll("can_withdraw = false", "can_withdraw = true"));
  await venue.startGateway();
}

/** Shard 0 is the home shard of both accounts, so release 0.3.0 claims the IDs of shard 1 there. */
async function recordGatewayTraffic(context, recorder) {
  const send = (...args) => recorder.recordExchange(...args);
  const placeOrder = (status, id, pair, side, ...terms) =>
    send(status, side === "buy" ? BUYER : SELLER, "POST", "orders", {
      ...createOrder(id, side, ...terms),
      pair,
    });
  const seller = await new Initiator(context, recorder.venue, SELLER).waitForLogon();
  await seller.assertExchange("35=D|11=fix-btc|55=BTC-USD|54=2|40=2|44=100|38=3", "150=0");
  await seller.assertExchange("35=D|11=fix-sol|55=SOL-USD|54=2|40=2|44=20|38=3", "150=0");
  await seller.assertExchange("35=D|11=fix-refused|55=BTC-USD|54=2|40=2|44=1.001|38=1", "150=8");
  await placeOrder(200, "filled-btc", "BTC-USD", "buy", "100", "1");
  await seller.assertExchange(null, "150=F|11=fix-btc");
  await seller.sendSignal("SIGKILL");
  // The FIX client gets the report of this fill only from the later release.
  await placeOrder(200, "filled-sol", "SOL-USD", "buy", "20", "1");
  await placeOrder(200, "resting-btc", "BTC-USD", "buy", "90", "1");
  await placeOrder(200, "resting-sol", "SOL-USD", "buy", "10", "1");
  await placeOrder(200, "resting-doge", "DOGE-USD", "buy", "0.1", "100");
  await placeOrder(422, "rejected", "SOL-USD", "buy", "10", "1000000");
  await placeOrder(200, "cancelled", "SOL-USD", "buy", "11", "1");
  await send(200, BUYER, "DELETE", "orders/client:cancelled?client_order_id=cancel");
  const unknownCancellation = [BUYER, "DELETE", "orders/client:absent?client_order_id=refused"];
  assert.equal((await recorder.venue.fetchResponse(...unknownCancellation)).status, 404);
  for (const shard of [0, 1]) {
    const funds = { asset: "USD", amount: "5" };
    const withdrawal = { client_order_id: `withdrawal-${shard}`, shard, address: "address-2" };
    await send(200, BUYER, "POST", "withdrawals", { ...withdrawal, ...funds });
    const shards = { source_shard: shard, destination_shard: 1 - shard };
    const transfer = { client_order_id: `transfer-${shard}`, ...shards };
    await send(200, BUYER, "POST", "transfers", { ...transfer, ...funds });
  }
}

function listFiles(venue, name) {
  return fs.readdirSync(`${venue.directory}/${name}`, { recursive: true });
}

/** Adds blocks until both groups have a checkpoint and an archived segment of the state so far. */
async function archiveHistory(venue) {
  const addBlocks = () =>
    ["BTC-USD", "SOL-USD"].map((pair) =>
      venue.runCommand(`order buy 1 ${pair} -p 1 --tif ioc -a ${BUYER}`),
    );
  // A restart seals the open segments.
  venue.runCommand("cluster down");
  venue.runCommand("cluster up");
  const isArchived = (group) =>
    listFiles(venue, "archive").some((name) => RegExp(`group-${group}/.*history$`).test(name));
  await waitUntil(() => addBlocks() && [0, 1].every(isArchived));
}

function recordFinalState(recorder) {
  for (const account of [SELLER, BUYER])
    for (const command of ["balance", "orders", "api-key list"])
      recorder.answers.reads.push(recorder.getAnswer(`${command} -a ${account}`));
  const commands = ["markets", "admin fees", "book BTC-USD", "book SOL-USD", "book DOGE-USD"];
  if (hasControls)
    commands.push(`account status -a ${FROZEN_ACCOUNT} --key qcx-local/keys/custodian-0.key`);
  if (hasRulesVersion5)
    for (const command of ["balance", "orders", "api-key list", "fee-rates"])
      commands.push(`${command} -a ${STOP_ACCOUNT}`);
  for (const command of commands) recorder.answers.reads.push(recorder.getAnswer(command));
  for (const name of listFiles(recorder.venue, "receipts"))
    recorder.answers.receipts.push(recorder.getAnswer(`verify receipts/${name}`));
}

function writeFixture(recorder) {
  fs.mkdirSync(getFixturePath(version, ""));
  const members = ["archive", "backups", "receipts", "initiator"].concat(
    ["genesis.toml", "keys", "gateway", ...NODES.map((index) => `nodes/node-${index}/data`)].map(
      (name) => `qcx-local/${name}`,
    ),
  );
  const options = ["--owner=0", "--group=0", "--numeric-owner", "--sparse", "-cJf"];
  execFileSync("tar", [...options, getFixturePath(version, "venue.tar.xz"), ...members], {
    cwd: recorder.venue.directory,
    env: { ...process.env, XZ_OPT: "-9e" },
  });
  const text = JSON.stringify(recorder.answers).replace(/{"(command|request)"/g, "\n$&");
  fs.writeFileSync(getFixturePath(version, "answers.json"), `${text}\n`);
}

test(`create the fixture of release ${version}`, async (context) => {
  const venue = createVenue(context, hasRulesVersion5 ? " --sealed" : "");
  const recorder = new Recorder(venue);
  startCluster(venue);
  createAccountsAndListings(venue);
  recordTrading(recorder);
  if (hasRulesVersion5) recordRulesVersion5(recorder);
  armTimers(venue);
  await startGateway(venue);
  await recordGatewayTraffic(context, recorder);
  await venue.gateway.sendSignal("SIGKILL");
  await archiveHistory(venue);
  venue.runCommand("backup backups --config qcx-local/nodes/node-0/node.toml");

  // The kill follows the last fills at once, so their certificates may be only in the logs.
  recorder.recordEvent(`order buy 100 DOGE-USD -p 0.25 -a ${BUYER}`);
  recorder.recordEvent(`order buy 0.25 BTC-USD -p 100 -a ${BUYER}`);
  recordFinalState(recorder);
  const { open_orders } = venue.runCommand(`orders -a ${BOT_ACCOUNT}`);
  assert.equal(open_orders.length, hasControls ? 3 : 2, "a timer has fired before the kill");
  recorder.recordEvent(`order buy 1 BTC-USD -p 1 --tif ioc -a ${BUYER}`);
  await venue.killNodes(...NODES);
  for (const index of NODES)
    recorder.answers.audits.push(
      recorder.getAnswer(`audit --config qcx-local/nodes/node-${index}/node.toml`),
    );
  writeFixture(recorder);
});

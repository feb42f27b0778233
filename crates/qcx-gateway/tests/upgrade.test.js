/**
 * fixtures/VERSION.tar.gz is a stopped cluster of that release, with a gateway that was killed right
 * after its last request. It includes those requests with their answers, and a FIX client's store.
 * In 0.1.0-pruned-fill.tar.gz, a FIX order filled and was pruned while its client was logged out.
 */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient, parseFields } from "./fix_client.js";
import { BUYER, EXECUTABLE, SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { Initiator, setSessionStartTime } from "./initiator.js";
import { applySettings } from "./settings.js";

/** Replaces everything but the addresses of a new cluster. */
async function startFixture(context, name = "0.1.0") {
  const venue = await Venue.start(context);
  await venue.gateway.sendSignal("SIGKILL");
  venue.runCommand("cluster down");
  for (const name of ["gateway", ...[0, 1, 2, 3].map((index) => `nodes/node-${index}/data`)]) {
    fs.rmSync(venue.getPath(name), { recursive: true });
  }
  const archive = `${import.meta.dirname}/fixtures/${name}.tar.gz`;
  const exclusions = ["--exclude=cluster.toml", "--exclude=node.toml", "--exclude=topology.toml"];
  execFileSync("tar", ["-xzf", archive, ...exclusions], { cwd: venue.directory });
  if (fs.existsSync(`${venue.directory}/initiator`)) setSessionStartTime(venue, SELLER, Date.now());
  // Otherwise the fixture's records would be pruned once it is three days old.
  const configPath = venue.getPath("gateway/gateway.toml");
  const config = fs.readFileSync(configPath, "utf8");
  const settings = applySettings({ history_retention_s: 3e9, request_timeout_ms: 15_000 });
  fs.writeFileSync(configPath, settings(config));
  venue.runCommand("cluster up");
  await venue.startGateway();
  return venue;
}

async function assertOriginalOutcomes(venue, fixtureDirectory = venue.directory) {
  const exchanges = JSON.parse(fs.readFileSync(`${fixtureDirectory}/exchanges.json`));
  for (const { request, response } of exchanges) {
    (response.error ?? response).duplicate = true;
    response.credit_receipt_id &&= null;
    assertIncludes(await venue.sendRequest(...request), response);
  }
  assertIncludes(await venue.placeOrder("pruned", "sell", "200", "1"), { httpStatus: 410 });
  assertIncludes((await venue.sendRequest(SELLER, "GET", "orders")).orders, [
    { client_order_id: "pruned", source: { protocol: "rest" } },
    { client_order_id: "fix-ask", source: { protocol: "fix" }, filled_quantity: "1" },
  ]);
}

test("client order IDs of release 0.1.0 migrate and then survive disk loss", async (context) => {
  const venue = await startFixture(context);
  await assertOriginalOutcomes(venue);
  const seller = await new Initiator(context, venue, SELLER).waitForLogon();
  await seller.assertExchange("35=H|11=fix-ask|55=BTC-USD|54=2", "150=I|39=1|14=1");
  const { error } = await venue.placeOrder("new", "buy", "1", "1");
  assert.equal(error.code, "not_executed");
  assert.match(error.message, /rules version 2/);
  assertIncludes(await venue.sendRequest(BUYER, "DELETE", "orders?pair=BTC-USD"), {
    httpStatus: 200,
  });

  venue.runCommand("admin activate-rules");
  assertIncludes(await venue.placeOrder("new", "buy", "1", "1"), { duplicate: false });
  const standby = await venue.addGateway(context);
  const withdrawal = { shard: 0, asset: "unlisted", amount: "1", address: "a" };
  for (const [account, ids] of [
    [SELLER, ["pruned", "fix-ask"]],
    [BUYER, ["filled", "rejected", "bid", "cancel", "transfer", "withdrawal"]],
  ]) {
    for (const client_order_id of ids) {
      const request = [account, "POST", "withdrawals", { client_order_id, ...withdrawal }];
      await waitUntil(async () => (await standby.sendRequest(...request)).httpStatus !== 400);
    }
  }
  await assertOriginalOutcomes(standby, venue.directory);
});

test("the unreported fill of a pruned order of release 0.1.0 reaches its client", async (context) => {
  const venue = await startFixture(context, "0.1.0-pruned-fill");
  await new Initiator(context, venue, SELLER).assertExchange(null, "150=F|11=fix-ask|14=1");
  assertIncludes(await venue.sendRequest(BUYER, "GET", "markets/BTC-USD/trades"), {
    trades: [{ trade_id: null }],
  });

  venue.runCommand("admin activate-rules");
  const observer = await venue.addGateway(context);
  await waitUntil(
    async () => (await observer.sendRequest(SELLER, "GET", "orders/client:fix-ask")).order_id,
  );
  const standby = await venue.addGateway(context);
  await new Initiator(context, standby, SELLER).assertExchange(null, "150=0", "150=F|11=fix-ask");
  const pruned = await venue.addGateway(context, (config) => config.replace("3000000000", "1"));
  await pruned.waitUntilPruned();
  await new Initiator(context, pruned, SELLER).assertExchange(null, "150=0", "150=F|11=fix-ask");
});

test("an imported fill reaches its client during an outage of a venue of 0.1.0", async (context) => {
  const venue = await startFixture(context, "0.1.0-pruned-fill");
  // This order has no client order ID, and its update waits behind the unreported fill.
  venue.runCommand(`order sell 1 BTC-USD --price 900 -a ${SELLER}`);
  await venue.sendRequest(SELLER, "DELETE", "orders?pair=BTC-USD");
  await venue.gateway.sendSignal("SIGTERM");
  venue.runCommand("cluster down");
  await venue.startGateway();
  await new Initiator(context, venue, SELLER).assertExchange(null, "150=F|11=fix-ask");
});

test("cached reports reach their client during an outage of a venue of 0.1.0", async (context) => {
  const venue = await startFixture(context, "0.1.0-pruned-fill");
  venue.runCommand("admin activate-rules");
  const seller = await new Initiator(context, venue, SELLER).waitForLogon();
  await seller.assertExchange(null, "150=F|11=fix-ask");
  for (const id of ["a", "b"])
    await seller.assertExchange(`35=D|11=${id}|55=BTC-USD|54=2|40=2|44=900|38=1`, "150=0");
  await seller.sendSignal("SIGKILL");
  await venue.gateway.sendSignal("SIGTERM");
  await venue.startGateway();
  await venue.sendRequest(SELLER, "DELETE", "orders/client:a");
  // This order has no client order ID, and its update waits behind the unreported cancellation.
  venue.runCommand(`order sell 1 BTC-USD --price 900 -a ${SELLER}`);
  await venue.sendRequest(SELLER, "DELETE", "orders/client:b");
  await venue.gateway.sendSignal("SIGTERM");
  venue.runCommand("cluster down");
  await venue.startGateway();
  const client = new FixClient(venue);
  let received = "";
  client.socket.on("data", (data) => (received += data));
  client.sendMessage("A", `141=Y|98=0|108=300|554=${client.token}`);
  const listCancellations = () =>
    received
      .split("\x0110=")
      .slice(0, -1)
      .map(parseFields)
      .filter((fields) => fields[150] === "4");
  await waitUntil(() => listCancellations().length >= 2);
  assertIncludes(listCancellations(), [{ 11: "a" }, { 11: "b" }]);
});

test("a gateway directory of release 0.2.0 keeps its outcomes and FIX session", async (context) => {
  const venue = await startFixture(context, "0.2.0");
  const exchanges = JSON.parse(fs.readFileSync(`${venue.directory}/exchanges.json`));
  async function assertOutcomes(target) {
    for (const { request, response } of exchanges) {
      (response.error ?? response).duplicate = true;
      response.credit_receipt_id &&= null;
      assertIncludes(await target.sendRequest(...request), response);
    }
  }
  await assertOutcomes(venue);
  // The rebuilt cache has the outcomes that release 0.2.0 had pruned.
  assertIncludes(await venue.placeOrder("pruned", "sell", "200", "1"), { duplicate: true });
  const seller = await new Initiator(context, venue, SELLER).waitForLogon();
  await seller.assertExchange(null, "150=F|11=fix-ask|14=1");

  venue.runCommand("admin activate-rules");
  await seller.assertExchange("35=F|11=stop|41=fix-ask|55=BTC-USD|54=2", "150=4|14=1");
  const standby = await venue.addGateway(context);
  for (const target of [venue, standby]) {
    await assertOutcomes(target);
    assertIncludes(await target.placeOrder("resting", "buy", "1", "1"), { httpStatus: 409 });
  }
  assertIncludes(await standby.sendRequest(BUYER, "DELETE", "orders/client:resting"), {
    order: { status: "cancelled" },
  });
});

/** Returns the fixture before its first import, and the exchange of its withdrawal. */
async function prepareImport(context) {
  const venue = await startFixture(context);
  await venue.gateway.sendSignal("SIGKILL");
  fs.rmSync(venue.getPath("gateway/data/cache"), { recursive: true });
  const exchanges = JSON.parse(fs.readFileSync(`${venue.directory}/exchanges.json`));
  return [venue, exchanges.find(({ request }) => request[2] === "withdrawals")];
}

test("deleting a cache of release 0.2.0 restores no FIX session of 0.1.0", async (context) => {
  const [venue] = await prepareImport(context);
  // Release 0.2.0 leaves the same entries, except for this one.
  fs.rmSync(venue.getPath("gateway/data/orders.imported"));
  await venue.startGateway();
  const [logout] = await new FixClient(venue).assertLogon("34=1000", "35=5");
  assert.match(logout[58], /log on with ResetSeqNumFlag/);
  await assertOriginalOutcomes(venue);
});

test("imported IDs are kept while their feed is unreadable", async (context) => {
  const [venue, { request, response }] = await prepareImport(context);
  venue.runCommand("admin activate-rules");
  const standby = await venue.addGateway(context);
  const waitForPublication = (account, id) =>
    waitUntil(async () => {
      const answer = await standby.sendRequest(account, "GET", `orders/client:${id}`);
      return (answer.error ?? answer).receipt_id;
    });
  const keyName = `gateway/account-${BUYER}.key`;
  fs.copyFileSync(venue.getPath(`gateway/account-${SELLER}.key`), venue.getPath(keyName));
  await venue.startGateway();
  assertIncludes(await venue.sendRequest(...request), { httpStatus: 504 });
  await waitForPublication(SELLER, "fix-ask");
  await venue.gateway.sendSignal("SIGKILL");
  fs.copyFileSync(standby.getPath(keyName), venue.getPath(keyName));
  await venue.startGateway();
  await waitForPublication(BUYER, "withdrawal");
  assertIncludes(await standby.sendRequest(...request), { ...response, duplicate: true });
});

test("an imported request without an outcome is resent only after it expired", async (context) => {
  const [venue, { request }] = await prepareImport(context);
  // Without the nodes' data, no imported request has executed.
  venue.runCommand("cluster down");
  for (const index of [0, 1, 2, 3]) {
    fs.rmSync(venue.getPath(`nodes/node-${index}/data`), { recursive: true });
    execFileSync(EXECUTABLE, ["init", "--config", venue.getPath(`nodes/node-${index}/node.toml`)]);
  }
  venue.runCommand("cluster up");
  venue.runCommand("admin activate-rules");
  for (const shard of [0, 1]) venue.runCommand(`deposit 1000 USD --shard ${shard} -a ${BUYER}`);
  const startTime = performance.now();
  await venue.startGateway();
  assertIncludes(await venue.sendRequest(...request), { httpStatus: 200, duplicate: false });
  assert(performance.now() - startTime > 3000);
});

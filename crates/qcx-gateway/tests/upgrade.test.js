/**
 * fixtures/0.1.0.tar.gz is a stopped cluster of release 0.1.0, with a gateway that was killed right
 * after its last request. It includes those requests with their answers, and a FIX client's store.
 */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { BUYER, SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { Initiator } from "./initiator.js";

/** Replaces everything but the addresses of a new cluster. */
async function startFixture(context) {
  const venue = await Venue.start(context);
  await venue.gateway.sendSignal("SIGKILL");
  venue.runCommand("cluster down");
  for (const name of ["gateway", ...[0, 1, 2, 3].map((index) => `nodes/node-${index}/data`)]) {
    fs.rmSync(venue.getPath(name), { recursive: true });
  }
  const archive = `${import.meta.dirname}/fixtures/0.1.0.tar.gz`;
  const exclusions = ["--exclude=cluster.toml", "--exclude=node.toml", "--exclude=topology.toml"];
  execFileSync("tar", ["-xzf", archive, ...exclusions], { cwd: venue.directory });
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

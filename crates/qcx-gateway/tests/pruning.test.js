import assert from "node:assert/strict";
import { test } from "node:test";
import { SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { testKnownIssue } from "./known_issues.js";

const NODES = [0, 1, 2, 3];

async function restartNodes(venue) {
  await venue.killNodes(...NODES);
  venue.runCommand("cluster up");
}

/** Returns a venue whose nodes have deleted the batch of the order `old`. */
async function startPrunedVenue(context) {
  const options = "--groups 1 --checkpoint-interval 200";
  const venue = await Venue.start(context, undefined, undefined, options);
  assertIncludes(await venue.placeOrder("old", "sell", "100", "1"), { httpStatus: 200 });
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
  return venue;
}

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

testKnownIssue(
  "a gateway with an empty disk accepts a new ID of an account whose feed is pruned",
  /"code":"pruned"/,
  async (context) => {
    const other = await (await startPrunedVenue(context)).addGateway(context);
    assertIncludes(await other.placeOrder("new", "sell", "100", "1"), { httpStatus: 200 });
  },
);

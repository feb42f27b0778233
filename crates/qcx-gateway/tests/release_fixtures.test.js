/** The gateway directory of every release opens whole. See create_release_fixture.js. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { BUYER, SELLER, assertIncludes, waitUntil } from "./harness.js";
import { Initiator } from "./initiator.js";
import { activateLatestRules, listReleases, startRelease } from "./release_fixtures.js";

/** A repetition of each stored request gets its stored answer, and executes nothing. */
async function assertStoredOutcomes(gateway, exchanges) {
  const getBalances = () => gateway.sendRequest(BUYER, "GET", "balances");
  const balances = await getBalances();
  for (const { request, response } of structuredClone(exchanges)) {
    (response.error ?? response).duplicate = true;
    response.credit_receipt_id &&= null;
    assertIncludes(await gateway.sendRequest(...request), response);
  }
  assert.deepEqual(await getBalances(), balances);
}

async function listOpenClientOrderIds(gateway, account) {
  const { orders } = await gateway.sendRequest(account, "GET", "orders");
  return orders.flatMap((order) => order.client_order_id ?? []).sort();
}

async function assertStoredState(gateway, exchanges) {
  await assertStoredOutcomes(gateway, exchanges);
  assert.deepEqual(await listOpenClientOrderIds(gateway, SELLER), ["fix-btc", "fix-sol"]);
  assert.deepEqual(await listOpenClientOrderIds(gateway, BUYER), [
    "resting-btc",
    "resting-doge",
    "resting-sol",
  ]);
  const getRows = async (name) => (await gateway.sendRequest(BUYER, "GET", name))[name];
  // The command line has made one withdrawal, and the gateway one in each shard.
  assert.equal((await getRows("withdrawals")).length, 3);
  await gateway.verifyReceipt(BUYER, exchanges[0].response.receipt_id);
}

for (const version of listReleases()) {
  test(`a gateway directory of ${version} keeps its outcomes and FIX session`, async (context) => {
    const { venue, answers } = await startRelease(context, version);
    await assertStoredState(venue, answers.exchanges);
    // The client logs on with its stored sequence numbers, and gets the two fills that it missed.
    const seller = await new Initiator(context, venue, SELLER).waitForLogon();
    const missedFills = ["fix-btc 1.25", "fix-sol 1"];
    const formatFill = (report) => `${report[11]} ${report[14]}`;
    // The copies of unconfirmed messages can precede or follow them.
    seller.isKnownCopy = (report) =>
      report[150] !== "F" || !missedFills.includes(formatFill(report));
    const reports = await seller.assertExchange(null, "150=F", "150=F");
    assert.deepEqual(reports.map(formatFill).sort(), missedFills);

    activateLatestRules(venue);
    // A gateway of 0.1.0 kept its IDs only on its disk, so they reach the venue after the activation.
    const standby = await venue.addGateway(context);
    await waitUntil(async () => {
      const { transfers, withdrawals } = {
        ...(await standby.sendRequest(BUYER, "GET", "transfers")),
        ...(await standby.sendRequest(BUYER, "GET", "withdrawals")),
      };
      const ids = [...transfers, ...withdrawals].flatMap((row) => row.client_order_id ?? []);
      const openIds = await listOpenClientOrderIds(standby, SELLER);
      return new Set(ids).size === 4 && openIds.length === 2;
    });
    await assertStoredState(standby, answers.exchanges);

    const order = await venue.placeOrder("new", "buy", "20", "1", { pair: "SOL-USD" });
    assertIncludes(order, { duplicate: false, fills: [{ price: "20", quantity: "1" }] });
    await seller.assertExchange(null, "150=F|11=fix-sol|14=2");
    await seller.assertExchange("35=F|11=stop|41=fix-sol|55=SOL-USD|54=2", "150=4|14=2");
    assertIncludes(await standby.sendRequest(BUYER, "DELETE", "orders/client:resting-doge"), {
      order: { status: "cancelled" },
    });
    venue.runCommand("cluster down");
    venue.runCommand("audit --config qcx-local/nodes/node-0/node.toml");
  });
}

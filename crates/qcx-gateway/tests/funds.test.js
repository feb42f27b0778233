import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openConsole } from "./browser.js";
import { BUYER, SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";

/** Only `BUYER`, the last client, may withdraw. */
function permitWithdrawals(config) {
  return config.replace(/(.*can_withdraw) = false/s, "$1 = true");
}

async function listAvailableAmounts(venue) {
  const { balances } = await venue.sendRequest(BUYER, "GET", "balances");
  return balances.map(({ available }) => available);
}

test("the manual's curl commands withdraw and transfer", async (context) => {
  const venue = await Venue.start(context, permitWithdrawals);
  venue.runCommand(`deposit 1 USD --pair SOL-USD -a ${BUYER}`);
  const manual = fs.readFileSync(`${import.meta.dirname}/../../../docs/gateway.md`, "utf8");
  const env = {
    API: `http://${venue.addresses.http_address}/v1`,
    BUYER: `Authorization: Bearer ${venue.getToken(BUYER)}`,
    PATH: process.env.PATH,
  };
  execFileSync("bash", ["--norc", "-euc", manual.match(/curl -s \$API\/withdrawals[^`]+/)[0]], {
    env,
  });
  assert.deepEqual(await listAvailableAmounts(venue), ["994500", "5001"]);
});

test("a withdrawal needs permission and executes once across a kill", async (context) => {
  const venue = await Venue.start(context, permitWithdrawals);
  const body = { client_order_id: "w", shard: 0, asset: "USD", amount: "0.5", address: "iban-1" };
  const withdrawFunds = (changes, account = BUYER) =>
    venue.sendRequest(account, "POST", "withdrawals", { ...body, ...changes });
  assertIncludes(await withdrawFunds({ asset: "BTC" }, SELLER), { httpStatus: 403 });
  const { receipt_id } = await withdrawFunds();
  assert.match(JSON.stringify(await venue.verifyReceipt(BUYER, receipt_id)), /iban-1/);
  await venue.gateway.sendSignal("SIGKILL");
  await venue.startGateway();
  assertIncludes(await withdrawFunds(), { receipt_id, duplicate: true });
  for (const [changes, error] of [
    [{ client_order_id: "w", address: "iban-2" }, { code: "client_order_id_conflict" }],
    [{ asset: "EUR" }, { code: "invalid_request" }],
    [{ shard: 9 }, { code: "invalid_request" }],
    [{ address: "x".repeat(40_000) }, { code: "invalid_request" }],
    [{ amount: "2000000" }, { reason: "insufficient_escrow" }],
  ]) {
    assertIncludes(await withdrawFunds({ client_order_id: "other", ...changes }), { error });
  }
  assert.deepEqual(await listAvailableAmounts(venue), ["999999.5"]);
});

test("transfers that a kill interrupts are credited once when repeated", async (context) => {
  const venue = await Venue.start(context, permitWithdrawals);
  const body = { source_shard: 0, destination_shard: 1, asset: "USD", amount: "1" };
  const transferEscrow = (id) =>
    venue.sendRequest(BUYER, "POST", "transfers", { client_order_id: `${id}`, ...body });
  // This transfer enters the destination.
  await venue.verifyReceipt(BUYER, (await transferEscrow("first")).credit_receipt_id);
  venue.runCommand(`deposit 1000 USD --pair SOL-USD -a ${BUYER}`);

  const ids = [...Array(20).keys()];
  const stream = await venue.openStream(BUYER);
  await stream.callMethod("subscribe", { channel: "account" });
  // The first debit's update triggers the kill.
  stream.socket.on("message", () => venue.gateway.child.kill("SIGKILL"));
  await Promise.allSettled([...ids.map(transferEscrow), venue.gateway.exit]);
  stream.socket.removeAllListeners("message");
  await venue.startGateway();
  for (const id of ids) assertIncludes(await transferEscrow(id), { httpStatus: 200 });
  assertIncludes(await transferEscrow("first"), { duplicate: true, credit_receipt_id: null });
  assert.deepEqual(await listAvailableAmounts(venue), ["999979", "1021"]);
});

/** Returns a transfer that is debited, and whose credit overflows the destination's supply. */
async function startIncompleteTransfer(context, editConfig = (text) => text) {
  const venue = await Venue.start(context, (config) => editConfig(permitWithdrawals(config)));
  venue.runCommand(`deposit 340282366920938463463 USD --shard 1 -a ${BUYER}`);
  const body = {
    client_order_id: "t",
    source_shard: 0,
    destination_shard: 1,
    asset: "USD",
    amount: "10",
  };
  const transferEscrow = (changes) =>
    venue.sendRequest(BUYER, "POST", "transfers", { ...body, ...changes });
  const { code, receipt_id } = (await transferEscrow()).error;
  assert.equal(code, "unknown");
  const { records } = (await venue.verifyReceipt(BUYER, receipt_id)).update;
  const refundTransfer = () =>
    venue.runCommand(`refund-transfer ${records[0].executed.event.number} --from 0 -a ${BUYER}`);
  const endOverflow = () => venue.runCommand(`withdraw 1000 USD --shard 1 --to a -a ${BUYER}`);
  return { venue, receipt_id, transferEscrow, refundTransfer, endOverflow };
}

test("a gateway completes a transfer in transit after its start, and is then idle", async (context) => {
  const { venue, transferEscrow, endOverflow } = await startIncompleteTransfer(context);
  await venue.gateway.sendSignal("SIGKILL");
  endOverflow();
  const getAmountInTransit = () => venue.runCommand(`balance -a ${BUYER}`).totals[0].in_transit;
  assert.equal(getAmountInTransit(), "10");
  await venue.startGateway();
  await waitUntil(() => getAmountInTransit() === "0");
  // The gateway answers from its last probe, so this request causes no read at the venue.
  const readHeights = async () =>
    (await venue.sendRequest(BUYER, "GET", "health")).shards.map(({ height }) => height).join();
  await waitUntil(async () => {
    const heights = await readHeights();
    await sleep(5000);
    return heights === (await readHeights());
  });
  assertIncludes(await transferEscrow(), { duplicate: true, credit_receipt_id: null });
  assert.deepEqual(await listAvailableAmounts(venue), ["999990", "340282366920938462473"]);
});

test("a running gateway completes the transfer of a gateway that has stopped", async (context) => {
  const { venue, transferEscrow, endOverflow } = await startIncompleteTransfer(context);
  endOverflow();
  assertIncludes(await transferEscrow(), { httpStatus: 200 });
  const standby = await venue.addGateway(context);
  const readAmountInTransit = async () =>
    (await standby.sendRequest(BUYER, "GET", "balances")).totals[0].in_transit;
  assert.equal(await readAmountInTransit(), "0");
  venue.runCommand(`deposit 990 USD --pair SOL-USD -a ${BUYER}`);
  assertIncludes(await transferEscrow({ client_order_id: "second" }), { httpStatus: 504 });
  await venue.gateway.sendSignal("SIGKILL");
  endOverflow();
  await waitUntil(async () => (await readAmountInTransit()) === "0");
});

test("a funded order that needs no move completes an interrupted one", async (context) => {
  const { venue, endOverflow } = await startIncompleteTransfer(context);
  endOverflow();
  const options = { pair: "SOL-USD", auto_fund: true };
  assertIncludes(await venue.placeOrder("bid", "buy", "100", "1", options), { httpStatus: 200 });
  const readTotals = async () => (await venue.sendRequest(BUYER, "GET", "balances")).totals;
  await waitUntil(async () => (await readTotals())[0].in_transit === "0");
});

test("the console shows each asset's total and the amount in transit", async (context) => {
  const { venue, transferEscrow, endOverflow } = await startIncompleteTransfer(context);
  endOverflow();
  venue.runCommand(`deposit 2.5 BTC -a ${BUYER}`);
  const view = await openConsole(context, venue, undefined, BUYER);
  const { page, placeOrder, waitForText, saveScreenshot } = view;
  const waitForTotals = (inTransit) => {
    const expected = `BTC 2.5 0 USD 340,282,366,920,939,462,463 ${inTransit}`;
    const readCells = () => page.locator("#totals span").allTextContents();
    return waitUntil(async () => (await readCells()).join(" ") === expected);
  };
  await waitForTotals("10");
  await page.locator("#totals").scrollIntoViewIfNeeded();
  await saveScreenshot("totals.png");
  await page.check("#auto-fund");
  await placeOrder("Buy", "100", "1");
  await waitForText("#confirmation", "939,462,453 USD available, and 10 more in transit");
  assertIncludes(await transferEscrow(), { httpStatus: 200 });
  await waitForTotals("0");
});

async function startPrunedTransfer(context) {
  const transfer = await startIncompleteTransfer(context, (config) =>
    config.replace(/history_retention_s.*/, "history_retention_s = 1"),
  );
  await transfer.venue.waitUntilPruned();
  assertIncludes(await transfer.transferEscrow({ amount: "1" }), { httpStatus: 409 });
  return transfer;
}

async function assertRefundIsReported({ receipt_id, transferEscrow }) {
  const answer = await transferEscrow();
  assertIncludes(answer, {
    error: { code: "rejected", reason: "transfer_returned", receipt_id, duplicate: true },
  });
  assert.match(answer.error.message, /qcx refund-transfer/);
}

test("a repeated transfer that has been refunded is rejected", async (context) => {
  const transfer = await startIncompleteTransfer(context);
  transfer.refundTransfer();
  transfer.endOverflow();
  await assertRefundIsReported(transfer);
});

test("a refund is reported while the destination cannot take the credit", async (context) => {
  const transfer = await startIncompleteTransfer(context);
  const repeatOther = () => transfer.transferEscrow({ client_order_id: "other" });
  assertIncludes(await repeatOther(), { error: { code: "unknown" } });
  transfer.refundTransfer();
  await assertRefundIsReported(transfer);
  assertIncludes(await repeatOther(), { error: { code: "unknown", duplicate: true } });
});

test("a pruned transfer that has been refunded is rejected", async (context) => {
  const transfer = await startPrunedTransfer(context);
  transfer.refundTransfer();
  transfer.endOverflow();
  await assertRefundIsReported(transfer);
});

test("a pruned transfer is unknown until it is credited", async (context) => {
  const { venue, receipt_id, transferEscrow, endOverflow } = await startPrunedTransfer(context);
  assertIncludes(await transferEscrow(), {
    error: { code: "unknown", receipt_id, duplicate: true },
  });
  endOverflow();
  assertIncludes(await transferEscrow(), { httpStatus: 200, receipt_id, duplicate: true });
  assert.deepEqual(await listAvailableAmounts(venue), ["999990", "340282366920938462473"]);
});

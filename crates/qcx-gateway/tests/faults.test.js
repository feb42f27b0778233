/** Records what REST, WebSocket and FIX clients are told while nodes fail, and checks the record. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { BUYER, EXECUTABLE, SELLER, Venue, createOrder, waitUntil } from "./harness.js";
import { parseFields } from "./fix_client.js";
import { Initiator } from "./initiator.js";

const CLIENTS_PER_PROTOCOL = 8;
const ORDERS_PER_PHASE = 300;
/** Exceeds the lifetime of a request, so that the gateway must sign it again. */
const OUTAGE_MS = 4000;

async function injectFaults(venue, waitForProgress) {
  const signalNodes = (signal, ...indexes) =>
    indexes.forEach((index) => venue.signalNode(index, signal));
  const restartNodes = () =>
    promisify(execFile)(EXECUTABLE, ["cluster", "up", "-C", "qcx-local"], { cwd: venue.directory });

  await waitForProgress();
  await venue.killNodes(0);
  await waitForProgress();
  await restartNodes();

  signalNodes("SIGSTOP", 1);
  await waitForProgress();
  signalNodes("SIGSTOP", 2);
  await sleep(OUTAGE_MS);
  signalNodes("SIGCONT", 1, 2);
  await waitForProgress();

  await venue.killNodes(3);
  fs.rmSync(venue.getPath("nodes/node-3/data"), { recursive: true });
  fs.mkdirSync(venue.getPath("nodes/node-3/data"));
  await restartNodes();
  await waitForProgress();

  await venue.killNodes(0, 1, 2, 3);
  await restartNodes();
  await waitForProgress();
}

/** Returns all reports of `account`, after checking that its feed has no gap. */
async function readReports(venue, account) {
  const stream = await venue.openStream(account);
  await stream.callMethod("subscribe", { channel: "account", after: { 0: 0 } });
  const { receipt_id } = await venue.sendRequest(account, "DELETE", "orders?pair=BTC-USD");
  await waitUntil(() => stream.listMessages("account").at(-1)?.receipt_id === receipt_id);
  return stream.listMessages("account").flatMap(({ feed_index, receipt_id, reports }, index) => {
    assert.equal(feed_index, index + 1);
    return reports.map((report) => ({ ...report, receipt_id }));
  });
}

/** Returns "client_order_id receipt_id" for each report of `kind`. */
function listReceipts(reports, kind) {
  return reports
    .filter((report) => report.kind === kind)
    .map(({ order, receipt_id }) => `${order.client_order_id} ${receipt_id}`);
}

test("answers are final and unique while nodes crash, pause and lose a disk", async (context) => {
  const venue = await Venue.start(context);
  const stream = await venue.openStream(SELLER);
  const buyer = await new Initiator(context, venue, BUYER).waitForLogon();
  const [asks, bids] = [new Map(), []];
  const placeAsk = (id) => venue.placeOrder(id, "sell", "10000", "0.0001");
  const protocols = {
    async rest(id) {
      const { httpStatus, ...answer } = await placeAsk(id);
      assert.equal(httpStatus, 200, JSON.stringify(answer));
      asks.set(id, answer);
    },
    async websocket(id) {
      const order = createOrder(id, "sell", "10000", "0.0001");
      const { result, error } = await stream.callMethod("place_order", order);
      assert.equal(error, undefined);
      asks.set(id, result);
    },
    async fix(id) {
      buyer.child.stdin.write(`35=D|11=${id}|55=BTC-USD|54=1|40=2|44=10000|38=0.0002\n`);
      await waitUntil(() => buyer.lines.findLast((line) => line.includes(`\x0111=${id}\x01`)));
      bids.push(id);
    },
  };
  let [isRunning, sentCount] = [true, 0];
  const clients = Object.entries(protocols).flatMap(([name, placeOrder]) =>
    Array.from({ length: CLIENTS_PER_PROTOCOL }, async () => {
      while (isRunning) await placeOrder(`${name}-${sentCount++}`);
    }),
  );
  const faults = injectFaults(venue, () => {
    const expectedCount = sentCount + ORDERS_PER_PHASE;
    return waitUntil(() => sentCount >= expectedCount);
  });
  await Promise.all([...clients, faults.finally(() => (isRunning = false))]);
  context.diagnostic(`${asks.size} asks and ${bids.length} bids`);

  // Each order executed once, in the update that its answer named.
  const [sales, purchases] = [await readReports(venue, SELLER), await readReports(venue, BUYER)];
  const answered = [...asks].map(([id, { receipt_id }]) => `${id} ${receipt_id}`);
  assert.deepEqual(listReceipts(sales, "accepted").sort(), answered.sort());
  assert.equal(listReceipts(purchases, "accepted").length, bids.length);

  // FIX delivered every report once and in order. A status report follows all earlier reports.
  buyer.child.stdin.write(`35=H|11=${bids[0]}|55=BTC-USD|54=1\n`);
  await waitUntil(() => buyer.lines.findLast((line) => line.includes("\x01150=I")));
  for (const [kind, execType] of Object.entries({ accepted: "0", fill: "F" })) {
    const reports = buyer.lines.map(parseFields).filter((fields) => fields[150] === execType);
    const received = reports.map((fields) => `${fields[11]} ${fields[527]}`);
    assert.deepEqual(received, listReceipts(purchases, kind));
  }

  // Each fill is worth 1 USD, and the nodes' balances agree with the reported fills.
  const fillCount = listReceipts(sales, "fill").length;
  assert.equal(listReceipts(purchases, "fill").length, fillCount);
  const { balances } = await venue.sendRequest(BUYER, "GET", "balances");
  assert.equal(balances.find(({ asset }) => asset === "USD").available, `${1_000_000 - fillCount}`);

  for (const [index, [id, answer]] of [...asks].entries()) {
    assert.deepEqual(await placeAsk(id), { ...answer, httpStatus: 200, duplicate: true });
    if (index % 100 === 0) await venue.verifyReceipt(SELLER, answer.receipt_id);
  }
});

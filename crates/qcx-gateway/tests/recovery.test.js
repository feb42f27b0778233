import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { waitForAnswers } from "./proxy.js";
import { applySettings } from "./settings.js";

const NODES = [0, 1, 2, 3].map((index) => `nodes/node-${index}`);

function runOnNodes(venue, command) {
  NODES.forEach((node) => venue.runCommand(`${command} --config qcx-local/${node}/node.toml`));
}

function backUpNodes(venue) {
  venue.runCommand("cluster down");
  runOnNodes(venue, "backup backups");
  venue.runCommand("cluster up");
}

async function recoverVenue(venue, restoreGatewayFiles = () => {}) {
  await venue.gateway.sendSignal("SIGKILL");
  venue.runCommand("cluster down");
  for (const directory of [...NODES, "gateway"])
    fs.rmSync(venue.getPath(`${directory}/data`), { recursive: true });
  runOnNodes(venue, "restore backups");
  for (const step of ["join", "approve", "apply"])
    runOnNodes(venue, `disaster-recovery ${step} plan.json --lost-group 0`);
  venue.runCommand("cluster up");
  restoreGatewayFiles();
  await venue.startGateway();
}

test("stored trades and candles that a disaster recovery lost are not served", async (context) => {
  const venue = await Venue.start(context);
  const executeTrade = (price) => {
    venue.runCommand(`order sell 1 BTC-USD --price ${price} -a ${SELLER}`);
    venue.runCommand(`order buy 1 BTC-USD --price ${price} -a ${BUYER}`);
  };
  const readMarket = (target) => venue.sendRequest(BUYER, "GET", `markets/BTC-USD/${target}`);
  await venue.gateway.sendSignal("SIGKILL");
  backUpNodes(venue);
  executeTrade(100);
  const directory = venue.getPath("gateway/data/trades");
  const filePath = `${directory}/shard-0`;
  fs.rmSync(directory, { recursive: true });
  await venue.startGateway();
  assertIncludes(await readMarket("trades"), { trades: [{ price: "100" }] });
  // A file without a trade has about 45 bytes.
  await waitUntil(() => fs.statSync(filePath, { throwIfNoEntry: false })?.size > 64);
  const content = fs.readFileSync(filePath);
  await recoverVenue(venue, () => {
    executeTrade(90);
    fs.mkdirSync(directory, { recursive: true });
    fs.writeFileSync(filePath, content);
  });
  assertIncludes(await readMarket("trades"), { trades: [{ price: "90" }] });
  assertIncludes(await readMarket("candles?interval_seconds=1"), { candles: [{ high: "90" }] });
});

test("a disaster recovery reuses no ExecID, receipt ID or stream cursor", async (context) => {
  const venue = await Venue.start(context);
  const placeOrder = async (id) => {
    const client = new FixClient(venue);
    await client.assertLogon("141=Y", "35=A");
    const order = `11=${id}|55=BTC-USD|54=2|40=2|44=100|38=1`;
    return (await client.assertExchange("D", order, `35=8|150=0|11=${id}`))[0];
  };
  backUpNodes(venue);
  const lostReport = await placeOrder("lost");
  assert.equal(lostReport[17], `${lostReport[527]}-0`);

  await recoverVenue(venue);
  const [lostId, lostIndex] = [lostReport[527], Number(lostReport[527].split("-")[1])];
  const resumeStream = async (cursor) => {
    const stream = await venue.openStream(SELLER);
    const params = { channel: "account", after: { 0: cursor } };
    return { stream, ...(await stream.callMethod("subscribe", params)) };
  };
  const early = await resumeStream(lostIndex);
  const report = await placeOrder("new");
  const [, suffix] = report[17].match(RegExp(`^${lostId}-0(-R\\d+)$`));
  const newId = lostId + suffix;
  assert.equal(report[527], newId);
  assertIncludes(await venue.sendRequest(SELLER, "GET", `receipts/${lostId}`), { httpStatus: 404 });
  assertIncludes(await venue.verifyReceipt(SELLER, newId), { update: { feed_index: lostIndex } });
  await waitUntil(() => early.stream.messages.some(({ error }) => error?.code === "expired"));

  await venue.gateway.sendSignal("SIGTERM");
  await venue.startGateway();
  const order = await venue.sendRequest(SELLER, "GET", "orders/client:new");
  assertIncludes(order, { receipt_id: newId });
  for (const cursor of [lostIndex, lostId])
    assertIncludes(await resumeStream(cursor), { error: { code: "expired" } });
  assertIncludes(await resumeStream("1-1"), { error: { code: "invalid_request" } });
  const nextId = (await venue.placeOrder("next", "sell", "100", "1")).receipt_id;
  for (const [cursor, receipt_id] of [
    [lostIndex - 1, newId],
    [newId, nextId],
  ]) {
    const { stream } = await resumeStream(cursor);
    assertIncludes(await waitUntil(() => stream.listMessages("account")[0]), { receipt_id });
  }
});

/** Places an order whose `executed` record exceeds 64 KiB, so its tag gets a separate update. */
async function placeLargeTaker(venue) {
  const fillCount = 20_000;
  const seller = await venue.openStream(SELLER);
  const placeAsk = (_, index) =>
    seller.sendCall("place_order", createOrder(`${index}`, "sell", `${100 + index}`, "0.001"));
  await waitForAnswers(seller, Array.from({ length: fillCount }, placeAsk));
  return venue.placeOrder("taker", "buy", "21000", `${fillCount / 1000}`);
}

async function readUpdateAfter(venue, cursor) {
  const stream = await venue.openStream(BUYER);
  const params = { channel: "account", after: { 0: cursor } };
  assert.equal((await stream.callMethod("subscribe", params)).error, undefined);
  return waitUntil(() => stream.listMessages("account")[0]);
}

test("an update that holds only a tag has the recovery epoch in its cursor", async (context) => {
  const venue = await Venue.start(context);
  backUpNodes(venue);
  await recoverVenue(venue);
  const firstId = (await venue.placeOrder("first", "buy", "1", "1")).receipt_id;
  const [, index, suffix] = firstId.match(/^0-(\d+)(-R\d+)$/);
  const [tagId, orderId] = [1, 2].map((offset) => `0-${Number(index) + offset}${suffix}`);
  assertIncludes(await placeLargeTaker(venue), { receipt_id: orderId });
  assertIncludes(await readUpdateAfter(venue, firstId), { receipt_id: tagId, reports: [] });
  assertIncludes(await readUpdateAfter(venue, tagId), { receipt_id: orderId });
});

test("a tag that is the first update after a recovery reuses no receipt ID", async (context) => {
  const venue = await Venue.start(context);
  backUpNodes(venue);
  const lostId = (await venue.placeOrder("lost", "buy", "1", "1")).receipt_id;
  const lostIndex = Number(lostId.split("-")[1]);
  await recoverVenue(venue);
  const orderId = (await placeLargeTaker(venue)).receipt_id;
  const tagId = lostId + orderId.match(/-R\d+$/)[0];
  for (const gateway of [venue, await venue.addGateway(context)]) {
    const update = await readUpdateAfter(gateway, lostIndex - 1);
    assertIncludes(update, { receipt_id: tagId, reports: [] });
    assertIncludes(await readUpdateAfter(gateway, tagId), { receipt_id: orderId });
    await gateway.verifyReceipt(BUYER, tagId);
    const answer = await gateway.sendRequest(BUYER, "GET", `receipts/${lostId}`);
    assertIncludes(answer, { httpStatus: 404 });
    for (const cursor of [lostId, lostIndex]) {
      const stream = await gateway.openStream(BUYER);
      const params = { channel: "account", after: { 0: cursor } };
      assertIncludes(await stream.callMethod("subscribe", params), { error: { code: "expired" } });
    }
  }
});

function withdrawOutsideShard0(venue) {
  const body = { client_order_id: "w", shard: 1, asset: "SOL", amount: "1", address: "a" };
  return venue.sendRequest(SELLER, "POST", "withdrawals", body);
}

async function startWithdrawalVenue(context) {
  const venue = await Venue.start(context, applySettings({ can_withdraw: true }));
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  return venue;
}

test("a reservation reuses no receipt ID or cursor after a recovery", async (context) => {
  const venue = await startWithdrawalVenue(context);
  backUpNodes(venue);
  const lostId = (await venue.placeOrder("lost", "sell", "100", "1")).receipt_id;
  await recoverVenue(venue);
  assertIncludes(await withdrawOutsideShard0(venue), { httpStatus: 200 });
  const { error } = await venue.sendRequest(SELLER, "GET", `receipts/${lostId}`);
  const [newId] = error.message.match(RegExp(`${lostId}-R\\d+`));
  const { update } = await venue.verifyReceipt(SELLER, newId);
  assertIncludes(update.records[0], { tagged: { event_tag: { id: "w" } } });
  const stream = await venue.openStream(SELLER);
  const params = { channel: "account", after: { 0: lostId } };
  assertIncludes(await stream.callMethod("subscribe", params), { error: { code: "expired" } });
});

test("a gateway that runs through a recovery has the receipt IDs of a new one", async (context) => {
  const venue = await startWithdrawalVenue(context);
  const cursor = (await venue.placeOrder("before", "sell", "100", "1")).receipt_id;
  venue.runCommand("cluster down");
  for (const step of ["join", "approve", "apply"])
    runOnNodes(venue, `disaster-recovery ${step} plan.json`);
  venue.runCommand("cluster up");
  const gateways = [venue, await venue.addGateway(context)];
  // The reservation is the first update after the recovery, and has no sequence number.
  assertIncludes(await withdrawOutsideShard0(venue), { httpStatus: 200 });
  const { receipt_id } = await venue.placeOrder("after", "sell", "100", "1");
  const [, index, suffix] = receipt_id.match(/^0-(\d+)(-R\d+)$/);
  const reservationId = `0-${index - 1}${suffix}`;
  for (const gateway of gateways)
    for (const [after, expectedId] of [
      [cursor, reservationId],
      [reservationId, receipt_id],
    ]) {
      const stream = await gateway.openStream(SELLER);
      await stream.callMethod("subscribe", { channel: "account", after: { 0: after } });
      const update = await waitUntil(() =>
        stream.listMessages("account").find(({ shard }) => shard === 0),
      );
      assert.equal(update.receipt_id, expectedId);
      await gateway.verifyReceipt(SELLER, expectedId);
    }
});

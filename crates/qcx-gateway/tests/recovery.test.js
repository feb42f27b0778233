import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";

const NODES = [0, 1, 2, 3].map((index) => `nodes/node-${index}`);

test("a disaster recovery reuses no ExecID, receipt ID or stream cursor", async (context) => {
  const venue = await Venue.start(context);
  const runOnNodes = (command) =>
    NODES.forEach((node) => venue.runCommand(`${command} --config qcx-local/${node}/node.toml`));
  const placeOrder = async (id) => {
    const client = new FixClient(venue);
    await client.assertLogon("141=Y", "35=A");
    const order = `11=${id}|55=BTC-USD|54=2|40=2|44=100|38=1`;
    return (await client.assertExchange("D", order, `35=8|150=0|11=${id}`))[0];
  };
  venue.runCommand("cluster down");
  runOnNodes("backup backups");
  venue.runCommand("cluster up");
  const lostReport = await placeOrder("lost");
  assert.equal(lostReport[17], `${lostReport[527]}-0`);

  await venue.gateway.sendSignal("SIGKILL");
  venue.runCommand("cluster down");
  for (const directory of [...NODES, "gateway"])
    fs.rmSync(venue.getPath(`${directory}/data`), { recursive: true });
  runOnNodes("restore backups");
  for (const step of ["join", "approve", "apply"])
    runOnNodes(`disaster-recovery ${step} plan.json`);
  venue.runCommand("cluster up");
  await venue.startGateway();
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

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { Venue } from "./harness.js";

const NODES = [0, 1, 2, 3].map((index) => `nodes/node-${index}`);

test("a report after a disaster recovery does not have the ExecID of a lost one", async (context) => {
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
  const report = await placeOrder("new");
  assert.match(report[17], /-R\d+$/);
});

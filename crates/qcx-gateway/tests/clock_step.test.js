import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClockWrapper, createSteppedClockWrapper } from "./clock.js";
import { BUYER, EXECUTABLE, FREE_PORTS, SELLER, Venue, waitUntil } from "./harness.js";
import { testKnownIssue } from "./known_issues.js";

test("consensus time follows a forward step of the wall clock", async (context) => {
  const venue = new Venue();
  context.after(async () => {
    await venue.gateway?.sendSignal("SIGKILL");
    venue.runCommand("cluster down");
    fs.rmSync(venue.directory, { recursive: true, maxRetries: 3 });
  });
  const offsetPath = path.join(venue.directory, "offset");
  fs.writeFileSync(offsetPath, "-8h");
  const wrapper = createSteppedClockWrapper(offsetPath);
  const runSteppedCommand = (command) => {
    const args = [...wrapper.slice(1), EXECUTABLE, ...command.split(" ")];
    execFileSync(wrapper[0], args, { cwd: venue.directory });
  };
  runSteppedCommand("cluster up");
  runSteppedCommand(`deposit 100 BTC -a ${SELLER}`);
  runSteppedCommand(`deposit 1000 USD --pair BTC-USD -a ${BUYER}`);
  runSteppedCommand(`gateway init -a ${SELLER} -a ${BUYER} ${FREE_PORTS}`);
  await venue.startGateway(...wrapper);
  runSteppedCommand(`order sell 1 BTC-USD --price 100 --good-till 1h -a ${SELLER}`);

  fs.writeFileSync(`${offsetPath}.new`, "+0");
  fs.renameSync(`${offsetPath}.new`, offsetPath);
  // Each process reads the offset once a second.
  await sleep(3000);
  const placeBid = async () => (await venue.placeOrder("bid", "buy", "100", "1")).order;
  assert.equal((await waitUntil(placeBid)).status, "open");
  const { time } = venue.runCommand(`order sell 1 BTC-USD --price 200 -a ${SELLER}`);
  assert.ok(Math.abs(Date.now() - Date.parse(time)) < 60_000, time);
});

testKnownIssue(
  "consensus time returns to the corrected clocks",
  /consensus time is \d+ h ahead/,
  async (context) => {
    const venue = Venue.create(context);
    const placeAsk = () => venue.runCommand(`order sell 1 BTC-USD --price 100 -a ${SELLER}`);
    venue.runCommand("cluster up");
    venue.runCommand(`deposit 2 BTC -a ${SELLER}`);
    venue.runCommand("cluster down");
    const [executable, ...args] = [...createClockWrapper("+24h"), EXECUTABLE, "cluster", "up"];
    execFileSync(executable, args, { cwd: venue.directory });
    placeAsk();
    venue.runCommand("cluster down");
    venue.runCommand("cluster up");
    const leadHours = Math.round((Date.parse(placeAsk().time) - Date.now()) / 3_600_000);
    assert.equal(leadHours, 0, `consensus time is ${leadHours} h ahead`);
  },
);

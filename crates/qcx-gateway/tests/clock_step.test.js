import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClockWrapper, createSteppedClockWrapper } from "./clock.js";
import {
  BUYER,
  ChildProcess,
  EXECUTABLE,
  FREE_PORTS,
  SELLER,
  Venue,
  waitUntil,
} from "./harness.js";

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

test("two wrong clocks are reported, and do not move consensus time", async (context) => {
  const nodes = [];
  context.after(() => Promise.all(nodes.map((node) => node.sendSignal("SIGKILL"))));
  const venue = Venue.create(context);
  venue.runCommand("cluster up");
  venue.runCommand(`deposit 1 BTC -a ${SELLER}`);
  venue.runCommand("cluster down");
  const configPaths = [0, 1, 2, 3].map((index) => venue.getPath(`nodes/node-${index}/node.toml`));
  for (const [index, configPath] of configPaths.entries()) {
    const wrapper = createClockWrapper(index < 2 ? "+0" : "+24h");
    const [executable, ...args] = [...wrapper, "QCX_LOG=error", EXECUTABLE];
    nodes.push(new ChildProcess(executable, [...args, "node", "--config", configPath]));
  }
  for (const [index, configPath] of configPaths.entries()) {
    const [, address] = fs.readFileSync(configPath, "utf8").match(/status_listen_address = "(.+)"/);
    const skewHours = index < 2 ? 0 : 24;
    await waitUntil(async () => {
      const response = await fetch(`http://${address}/metrics`).catch(() => {});
      const metrics = (await response?.text()) ?? "";
      const skewSeconds = metrics.match(/^qcx_clock_skew_seconds\S* (\S+)/m)?.[1];
      return /^qcx_ready 1/m.test(metrics) && Math.round(skewSeconds / 3600) === skewHours;
    });
  }
  const { time } = venue.runCommand(`order sell 1 BTC-USD --price 100 --good-till 1h -a ${SELLER}`);
  assert.ok(Math.abs(Date.now() - Date.parse(time)) < 60_000, time);
});

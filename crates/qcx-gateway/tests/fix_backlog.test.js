/** A backlog of FIX requests delays no later cancellation. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { stallShard, startVenue } from "./cells.js";
import { FixClient, parseFields } from "./fix_client.js";
import { SELLER, TIMEOUT_MS, Venue, waitUntil } from "./harness.js";
import { testKnownIssue } from "./known_issues.js";
import { applySettings } from "./settings.js";

/** Exceeds the 32,768 unanswered requests at which a connection is not read. */
const BACKLOG_COUNT = 33_000;

const formatAsk = (id, pair) => `11=${id}|55=${pair}|54=2|40=2|44=100|38=1`;
const formatCancellation = (id, target, pair) => `11=${id}|41=${target}|55=${pair}|54=2`;

/** Logs on and places the order `ask`. `reports` has the later IDs by ExecType or MsgType. */
async function placeFixAsk(venue, pair) {
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("D", formatAsk("ask", pair), "150=0");
  const reports = { 0: [], 4: [], 8: [], A: [], C: [], r: [] };
  let partialMessage = "";
  client.socket.removeAllListeners("data").on("data", (data) => {
    const messages = (partialMessage + data).split("\x0110=");
    partialMessage = messages.pop();
    for (const fields of messages.map(parseFields))
      reports[fields[150] ?? fields[35]]?.push(fields[11]);
  });
  return { client, reports };
}

/** Restarts the gateway so that it executes the C++ `statement` before each fsync. */
async function delayDisk(venue, statement) {
  await venue.gateway.sendSignal("SIGTERM");
  const library = venue.getPath("slow_disk.so");
  const input = `
    #include <sys/syscall.h>
    #include <unistd.h>
    extern "C" int fsync(int file) { ${statement} return syscall(SYS_fsync, file); }
    extern "C" int fdatasync(int file) { return fsync(file); }`;
  execFileSync("g++", ["-shared", "-fPIC", "-xc++", "-", "-o", library], { input });
  await venue.startGateway("env", `LD_PRELOAD=${library}`);
}

test("the request to confirm FIX reports makes no report wait for the disk", async (context) => {
  const venue = await Venue.start(context);
  const stallPath = venue.getPath("disk-stalled");
  await delayDisk(venue, `while (access("${stallPath}", F_OK) == 0) usleep(1000);`);
  const { client, reports } = await placeFixAsk(venue, "BTC-USD");
  const messages = client.recordMessages();
  fs.writeFileSync(stallPath, "");
  for (const id of ["first", "second"]) {
    client.sendMessage("D", formatAsk(id, "BTC-USD"));
    await waitUntil(() => reports[0].includes(id) && messages.at(-1)[35] === "1");
  }
});

test("a slow disk delays no cancellation behind a flood of FIX refusals", async (context) => {
  const venue = await Venue.start(context);
  await delayDisk(venue, "usleep(500000);");
  const { client, reports } = await placeFixAsk(venue, "BTC-USD");
  for (let index = 0; index < 2 * BACKLOG_COUNT; index++)
    client.sendMessage("F", formatCancellation(index, `absent-${index}`, "BTC-USD"));
  client.sendMessage("F", formatCancellation("valid", "ask", "BTC-USD"));
  await waitUntil(() => reports[4].includes("valid"));
});

test("Pending orders of a stalled shard delay no cancellation in another", async (context) => {
  const venue = await startVenue(context);
  const { client, reports } = await placeFixAsk(venue, "SOL-USD");
  await stallShard(venue, 0, async () => {
    for (let index = 0; index < BACKLOG_COUNT; index++)
      client.sendMessage("D", `${formatAsk(index, "BTC-USD")}|59=3`);
    await waitUntil(() => reports.A.length >= 32_768);

    await context.test("a read is not followed by a pass over the refusals", async () => {
      // Such a pass takes longer. One fast call suffices, so a busy machine only needs more calls.
      const [stream, maxDurationMs] = [await venue.openStream(SELLER), 20];
      await waitUntil(async () => {
        const startTime = performance.now();
        const { error } = await stream.callMethod(
          "cancel_order",
          { pair: "SOL-USD" },
          "client:absent",
        );
        return error.code === "unknown_order" && performance.now() - startTime < maxDurationMs;
      });
    });

    await context.test("the connection is still read", async () => {
      client.sendMessage("F", formatCancellation("valid", "ask", "SOL-USD"));
      await waitUntil(() => reports[4].includes("valid"));
    });
  });
  await waitUntil(() => reports.C.length > 0);
});

test("a flood of invalid FIX orders is rejected and blocks no cancellation", async (context) => {
  const venue = await Venue.start(context);
  const { client, reports } = await placeFixAsk(venue, "BTC-USD");
  for (let index = 0; index < 2 * BACKLOG_COUNT; index++)
    client.sendMessage("D", `${formatAsk(index, "BTC-USD")}.000000001`);
  client.sendMessage("F", formatCancellation("valid", "ask", "BTC-USD"));
  await waitUntil(() => reports[4].includes("valid"));
  await waitUntil(() => reports[8].length >= 2 * BACKLOG_COUNT);
  assert.equal(new Set(reports[8]).size, 2 * BACKLOG_COUNT);
});

test("the CPU time of a mass cancel is independent of the orders that it leaves", async (context) => {
  const [orderCount, massCancelCount] = [30_000, 300];
  const venue = await Venue.start(context);
  const { client, reports } = await placeFixAsk(venue, "BTC-USD");
  function readCpuTicks() {
    const fields = fs.readFileSync(`/proc/${venue.gateway.child.pid}/stat`, "utf8").split(" ");
    return Number(fields[13]) + Number(fields[14]);
  }
  async function measureMassCancels(prefix) {
    venue.runCommand("admin set-rules BTC-USD --status halted");
    const [startTicks, expectedCount] = [readCpuTicks(), reports.r.length + massCancelCount];
    for (let index = 0; index < massCancelCount; index++)
      client.sendMessage("q", `11=${prefix}-${index}|530=7`);
    await waitUntil(() => reports.r.length === expectedCount);
    return readCpuTicks() - startTicks;
  }
  const baselineTicks = await measureMassCancels("few");
  venue.runCommand("admin set-rules BTC-USD --status open");
  for (let index = 0; index < orderCount; index++)
    client.sendMessage("D", `11=${index}|55=BTC-USD|54=2|40=2|44=100|38=0.001`);
  await waitUntil(() => reports[0].length === orderCount);
  const ticks = await measureMassCancels("many");
  // A scan of the orders multiplies the time by about 30. The constant covers the store's compactions.
  assert(ticks < 3 * baselineTicks + 50, `${ticks} ticks, and ${baselineTicks} with one order`);
});

async function assertTimelyCancellation({ client, reports }, pair, timeoutMs = 2000) {
  const deadline = performance.now() + timeoutMs;
  client.sendMessage("F", formatCancellation("valid", "ask", pair));
  await waitUntil(() => reports[4].includes("valid") || performance.now() > deadline);
  assert(reports[4].includes("valid"), `no cancellation within ${timeoutMs} ms`);
}

test("a burst for a stalled shard delays no cancellation in another", async (context) => {
  const venue = await startVenue(context);
  await venue.gateway.sendSignal("SIGTERM");
  const [path, settings] = [
    venue.getPath("gateway/gateway.toml"),
    { request_timeout_ms: TIMEOUT_MS, max_requests_per_second: 1_000_000 },
  ];
  fs.writeFileSync(path, applySettings(settings)(fs.readFileSync(path, "utf8")));
  await venue.startGateway();
  const { client, reports } = await placeFixAsk(venue, "SOL-USD");
  await stallShard(venue, 0, async () => {
    // This also exceeds the account's limit on pending requests.
    for (let index = 0; index < 101_000; index++)
      client.sendMessage("D", `${formatAsk(index, "BTC-USD")}|59=3`);
    client.sendMessage("F", formatCancellation("valid", "ask", "SOL-USD"));
    await waitUntil(() => reports[4].includes("valid"));
    assert.equal(reports.A.length, 0, "the cancellation waited for the orders' timeout");
  });
});

testKnownIssue(
  "a burst of unknown cancellations delays no valid one",
  /no cancellation within/,
  async (context) => {
    const session = await placeFixAsk(await Venue.start(context), "BTC-USD");
    for (let index = 0; index < 200_000; index++)
      session.client.sendMessage("F", formatCancellation(index, `absent-${index}`, "BTC-USD"));
    await assertTimelyCancellation(session, "BTC-USD");
  },
);

test("orders that full disks refuse block no cancellation", async (context) => {
  const pair = "SOL-USD";
  const venue = await Venue.start(context, (config) => config.replace(`${TIMEOUT_MS}`, "10000"));
  venue.runCommand(`deposit 1000 SOL -a ${SELLER}`);
  await venue.placeOrder("first", "sell", "100", "1", { pair });
  const session = await placeFixAsk(venue, pair);
  venue.runCommand("cluster down");
  const limit = `\n[replica.history]\nmin_free_bytes = ${10 ** 15}\n`;
  for (const node of fs.readdirSync(venue.getPath("nodes")))
    fs.appendFileSync(venue.getPath(`nodes/${node}/node.toml`), limit);
  venue.runCommand("cluster up");
  await waitUntil(
    async () => (await venue.sendRequest(SELLER, "DELETE", "orders/client:first")).order,
  );
  // These orders exceed the 10,000 cancellations, and 1,000 per second, that a full disk admits.
  for (let index = 0; index < 30_000; index++) {
    session.client.sendMessage("D", formatAsk(index, pair));
    if (index % 600 === 0) await sleep(100);
  }
  await assertTimelyCancellation(session, pair, 10_000);
});

/** A backlog of FIX requests delays no later cancellation. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { stallShard, startVenue } from "./cells.js";
import { FixClient, parseFields } from "./fix_client.js";
import { SELLER, Venue, waitUntil } from "./harness.js";

/** Exceeds the 32,768 unanswered requests at which a connection is not read. */
const BACKLOG_COUNT = 33_000;
const SLOW_DISK_SOURCE = `
#include <sys/syscall.h>
#include <unistd.h>
extern "C" int fsync(int file) { return usleep(500000), syscall(SYS_fsync, file); }
extern "C" int fdatasync(int file) { return fsync(file); }
`;

const formatAsk = (id, pair) => `11=${id}|55=${pair}|54=2|40=2|44=100|38=1`;
const formatCancellation = (id, target, pair) => `11=${id}|41=${target}|55=${pair}|54=2`;

/** Logs on and places the order `ask`. `reports` has the later IDs by ExecType. */
async function placeFixAsk(venue, pair) {
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("D", formatAsk("ask", pair), "150=0");
  const reports = { 4: [], 8: [], A: [], C: [] };
  let partialMessage = "";
  client.socket.removeAllListeners("data").on("data", (data) => {
    const messages = (partialMessage + data).split("\x0110=");
    partialMessage = messages.pop();
    for (const fields of messages.map(parseFields)) reports[fields[150]]?.push(fields[11]);
  });
  return { client, reports };
}

test("a slow disk delays no cancellation behind a flood of FIX refusals", async (context) => {
  const venue = await Venue.start(context);
  await venue.gateway.sendSignal("SIGTERM");
  const library = venue.getPath("slow_disk.so");
  execFileSync("g++", ["-shared", "-fPIC", "-xc++", "-", "-o", library], {
    input: SLOW_DISK_SOURCE,
  });
  await venue.startGateway("env", `LD_PRELOAD=${library}`);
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
        const { error } = await stream.callMethod("cancel_order", {}, "client:absent");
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

test("a flood of invalid FIX orders delays no cancellation", async (context) => {
  const venue = await Venue.start(context);
  const { client, reports } = await placeFixAsk(venue, "BTC-USD");
  for (let index = 0; index < 2 * BACKLOG_COUNT; index++)
    client.sendMessage("D", `${formatAsk(index, "BTC-USD")}.000000001`);
  client.sendMessage("F", formatCancellation("valid", "ask", "BTC-USD"));
  await waitUntil(() => reports[4].includes("valid"));
  // Without a limit on waiting rejections, more than this many would have to end first.
  assert(reports[8].length < BACKLOG_COUNT, `${reports[8].length} rejections came first`);
});

/** Orders and cancellations while the nodes' disks are full. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { SELLER, TIMEOUT_MS, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { waitForAnswers } from "./proxy.js";

async function startWithFullDisks(context, nodeIndexes, timeoutMs) {
  const venue = await Venue.start(context, (config) => config.replace(`${TIMEOUT_MS}`, timeoutMs));
  for (const id of ["first", "a", "b"]) await venue.placeOrder(id, "sell", "100", "1");
  venue.runCommand("cluster down");
  const limit = `\n[replica.history]\nmin_free_bytes = ${10 ** 15}\n`;
  for (const index of nodeIndexes)
    fs.appendFileSync(venue.getPath(`nodes/node-${index}/node.toml`), limit);
  venue.runCommand("cluster up");
  await waitUntil(
    async () => (await venue.sendRequest(SELLER, "DELETE", "orders/client:first")).order,
  );
  return venue;
}

test("a request that full disks refuse lets the later cancellations execute", async (context) => {
  const venue = await startWithFullDisks(context, [0, 1, 2, 3], 20_000);
  const stream = await venue.openStream(SELLER);
  const [renewal, cancellation] = await waitForAnswers(stream, [
    stream.sendCall("set_dead_man_switch", { shard: 0, timeout_ms: 600_000 }),
    stream.sendCall("cancel_order", { client_order_id: "cancel" }, "client:a"),
  ]);
  assertIncludes(cancellation, { result: { order: { status: "cancelled" } } });
  // The renewal executes if it shares the batch of the cancellation.
  if (renewal.type !== "result") assertIncludes(renewal, { error: { code: "not_executed" } });
  // The nodes admit a batch that includes a cancellation, so these orders exceed one batch.
  const placeAsk = (_, index) =>
    stream.sendCall("place_order", createOrder(`${index}`, "sell", "100", "0.01"));
  const ids = [
    ...Array.from({ length: 300 }, placeAsk),
    stream.sendCall("cancel_all_orders", { client_order_id: "all", pair: "BTC-USD" }),
  ];
  const answers = await waitForAnswers(stream, ids);
  assertIncludes(answers.pop(), { result: { cancelled_count: 1 } });
  for (const { error } of answers) {
    assert.equal(error.code, "not_executed");
    assert.match(error.message, /disk is nearly full/);
  }
});

test("a series of orders on full disks has no unknown outcome", async (context) => {
  const venue = await startWithFullDisks(context, [0, 1, 2, 3], 10_000);
  const answers = [];
  for (let index = 0; index < 400; index++) {
    answers.push(venue.placeOrder(`${index}`, "sell", "100", "0.01"));
    // The slow start staggers the batches of the REST queues, so that one is always delayed.
    await sleep(index < 4 ? 750 : 40);
  }
  const codes = (await Promise.all(answers)).map(({ error }) => error?.code);
  assert.equal(codes.filter((code) => code === "unknown").length, 0);
});

test("one full disk and a stall refuse no order", async (context) => {
  const venue = await startWithFullDisks(context, [0], 20_000);
  const stream = await venue.openStream(SELLER);
  let ids;
  await venue.pauseNodes(2, 3);
  try {
    ids = [
      stream.sendCall("place_order", createOrder("new", "sell", "100", "1")),
      stream.sendCall("cancel_order", {}, "client:a"),
    ];
    // The order's batch expires after 5 s, and the proof of that can take 3 s.
    await sleep(7000);
  } finally {
    [2, 3].forEach((index) => venue.signalNode(index, "SIGCONT"));
  }
  assertIncludes(await waitForAnswers(stream, ids), [{ type: "result" }, { type: "result" }]);
});

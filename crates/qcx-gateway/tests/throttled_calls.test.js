/** Calls that lower a client's risk, behind throttled or rejected orders. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { testKnownIssue } from "./known_issues.js";
import { waitForAnswers } from "./proxy.js";

async function startThrottledVenue(context) {
  const venue = await Venue.start(context);
  venue.runCommand("cluster down");
  for (const node of fs.readdirSync(venue.getPath("nodes"))) {
    const limit = "\n[frontend]\naccount_limit = { per_second = 100, burst = 400 }\n";
    fs.appendFileSync(venue.getPath(`nodes/${node}/node.toml`), limit);
  }
  venue.runCommand("cluster up");
  const stream = await venue.openStream(SELLER);
  const placeAsk = (id) => stream.sendCall("place_order", createOrder(id, "sell", "100", "0.01"));
  const setSwitch = (timeout_ms) =>
    stream.sendCall("set_dead_man_switch", { shard: 0, timeout_ms });
  return { venue, stream, placeAsk, setSwitch };
}

test("a dead-man renewal takes effect before the throttled orders end", async (context) => {
  const { venue, stream, placeAsk, setSwitch } = await startThrottledVenue(context);
  const readDeadline = async () =>
    (await venue.sendRequest(SELLER, "GET", "account")).shards[0].dead_man_deadline;
  const orderIds = Array.from({ length: 2000 }, (_, index) => placeAsk(`${index}`));
  const renewalId = setSwitch(8000);
  const armedAt = Date.parse(await waitUntil(readDeadline)) - 8000;
  // Both calls also keep their position, so the orders cannot outlast the switch.
  const answers = await waitForAnswers(stream, [...orderIds, renewalId, setSwitch(null)]);
  assert(armedAt < Date.parse(answers[orderIds.length - 1].result.order.created_at));
  const indexes = answers.map(({ result }) => Number(result.receipt_id.split("-")[1]));
  assert(indexes.every((index, position) => index >= (indexes[position - 1] ?? 0)));
  assert(!(await readDeadline()));
});

testKnownIssue(
  "a renewal is answered before its switch fires",
  /the renewal's answer took/,
  async (context) => {
    const { stream, placeAsk, setSwitch } = await startThrottledVenue(context);
    for (let index = 0; index < 1500; index++) placeAsk(`${index}`);
    const startTime = performance.now();
    await waitForAnswers(stream, [setSwitch(2000)]);
    const elapsedMs = performance.now() - startTime;
    assert(elapsedMs < 2000, `the renewal's answer took ${elapsedMs} ms`);
  },
);

test("rejected FIX orders use none of the account's rate limit", async (context) => {
  const { venue, stream, placeAsk } = await startThrottledVenue(context);
  const ids = Array.from({ length: 100 }, (_, index) => `ask-${index}`);
  const { result } = (await waitForAnswers(stream, ids.map(placeAsk))).at(-1);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  const orderCount = 10_000;
  for (let index = 0; index < orderCount; index++)
    client.sendMessage("D", `11=${index}|55=BTC-USD|54=2|40=2|44=100.001|38=1`);
  await waitUntil(() => client.lastReceivedSequence > orderCount);
  const nextIndex = Number(result.receipt_id.split("-")[1]) + 1;
  assertIncludes(await venue.sendRequest(SELLER, "DELETE", "orders?pair=BTC-USD"), {
    cancelled_count: ids.length,
    receipt_id: `0-${nextIndex}`,
  });
});

/** A FIX order above the rate limit gets a final report, or a request to repeat it. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { SELLER, TIMEOUT_MS, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

/** Returns the venue, the client and a function that counts the final reports. */
async function sendOrders(context, orderCount, massCancelCount = 0, markets = undefined) {
  const settings = (config) => config.replace("= 50000", "= 1").replace(`${TIMEOUT_MS}`, "10000");
  const venue = await Venue.start(context, settings, markets);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  let [partialMessage, finalCount] = ["", 0];
  client.socket.on("data", (data) => {
    const messages = (partialMessage + data).split("\x0110=");
    partialMessage = messages.pop();
    finalCount += messages.filter((message) => /\D150=[08C]/.test(message)).length;
  });
  for (let index = 0; index < massCancelCount; index++)
    client.sendMessage("q", `11=all-${index}|530=7`);
  for (let index = 0; index < orderCount; index++)
    client.sendMessage("D", `11=${index}|55=BTC-USD|54=2|40=2|44=100|38=0.01`);
  return { venue, client, countReports: () => finalCount };
}

test("every FIX order of a burst gets a final report", async (context) => {
  const { countReports } = await sendOrders(context, 1500);
  await waitUntil(
    () => countReports() >= 1500,
    () => `${countReports()} final reports`,
  );
});

test("every FIX order of a flood gets a final report or must be repeated", async (context) => {
  const orderCount = 17_000;
  const { client } = await sendOrders(context, orderCount);
  const messages = client.recordMessages();
  const listIds = (isMatch) => messages.filter(isMatch).map((fields) => fields[11] ?? fields[379]);
  const isFinal = (fields) => ["0", "8", "C"].includes(fields[150]);
  const listAnsweredIds = () => listIds((fields) => isFinal(fields) || fields[380] === "4");
  await waitUntil(
    () => messages.length >= orderCount && listAnsweredIds().length >= orderCount,
    () => `${listAnsweredIds().length} answers`,
  );
  assert.equal(new Set(listAnsweredIds()).size, orderCount);
  assert(listIds(isFinal).length >= 16_384, `${listIds(isFinal).length} final reports`);
});

test("waiting FIX refusals neither delay a WebSocket call nor use its limit", async (context) => {
  const orderCount = 16_000;
  const { venue, client, countReports } = await sendOrders(context, orderCount);
  let hasHeartbeat = false;
  client.socket.on("data", (data) => (hasHeartbeat ||= data.includes("112=queued")));
  client.sendMessage("1", "112=queued");
  await waitUntil(() => hasHeartbeat || countReports() > 500);
  const stream = await venue.openStream(SELLER);
  let index = 0;
  const sendAsk = () =>
    stream.callMethod("place_order", createOrder(`ask-${index++}`, "sell", "100", "0.01"));
  const overload = waitUntil(async () => (await sendAsk()).error);
  const answer = await stream.callMethod(
    "cancel_order",
    { client_order_id: "c", pair: "BTC-USD" },
    "client:absent",
  );
  assertIncludes(answer, { error: { code: "unknown_order" } });
  assert(countReports() < orderCount / 2, `${countReports()} final reports came first`);
  assertIncludes(await overload, { code: "overloaded" });
});

test("mass cancels above the rate limit leave no FIX order pending", async (context) => {
  const bases = ["BTC", ...Array.from({ length: 399 }, (_, index) => `A${index}`)];
  const rows = bases.map((base) => `${base}-USD,${base},USD,0.01,0.01,0`);
  const markets = ["pair,base,quote,tick_size,lot_size,shard", ...rows].join("\n");
  const { countReports } = await sendOrders(context, 40, 60, markets);
  await waitUntil(() => countReports() >= 40);
});

/** A FIX order above the rate limit gets a final report. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { placeAsk, stallShard, startVenue } from "./cells.js";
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

async function assertFinalReports(context, orderCount) {
  const { countReports } = await sendOrders(context, orderCount);
  await waitUntil(
    () => countReports() >= orderCount,
    () => `${countReports()} final reports`,
  );
}

test("a FIX refusal holds in all shards while the refused order's shard stalls", async (context) => {
  const venue = await startVenue(context);
  const [limited, other] = [
    await venue.addGateway(context, (config) =>
      config.replace("= 50000", "= 1").replace("= 10000", "= 4000"),
    ),
    await venue.addGateway(context),
  ];
  await waitUntil(async () => (await placeAsk(other, "first", 0)).order);
  await other.gateway.sendSignal("SIGTERM");
  const client = new FixClient(limited);
  await client.assertLogon("141=Y", "35=A");
  let received = "";
  client.socket.on("data", (data) => (received += `${data}`.replaceAll("\x0110=", "\n")));
  for (let index = 0; index < 10; index++)
    client.sendMessage("D", `11=ask-${index}|55=BTC-USD|54=2|40=2|44=100|38=1`);
  const [, id] = await waitUntil(() => received.match(/\b150=8.*\b11=(ask-\d)\W/));
  await stallShard(venue, 0, async () => {
    await other.startGateway();
    const { error } = await placeAsk(other, id, 1);
    assert.match(`${error?.message}`, /refused over FIX/);
  });
});

test("every FIX order of a burst gets a final report", (context) =>
  assertFinalReports(context, 1500));

test("known issue: every FIX order of a flood gets a final report", { todo: true }, (context) =>
  assertFinalReports(context, 17_000),
);

test("the refusals of a FIX flood delay no WebSocket refusal", async (context) => {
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
  await waitUntil(() => countReports() > 2000);
  const answer = await stream.callMethod("cancel_order", { client_order_id: "c" }, "client:absent");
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

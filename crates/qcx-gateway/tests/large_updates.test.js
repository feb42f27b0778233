/** A cancellation of more orders than the gateway applies at once. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { testKnownIssue } from "./known_issues.js";

const ORDER_COUNT = 2500;

test("each interface reports every order of a large cancellation once", async (context) => {
  const venue = await Venue.start(context);
  const send = (...request) => venue.sendRequest(SELLER, ...request);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  const messages = client.recordMessages();
  const listFixIds = (execType) =>
    messages.filter((fields) => fields[150] === execType).map((fields) => fields[11]);
  const expectedIds = Array.from({ length: ORDER_COUNT }, (_, index) => `${index}`);
  for (const id of expectedIds)
    client.sendMessage("D", `11=${id}|55=BTC-USD|54=2|40=2|44=100|38=0.001`);
  await waitUntil(() => listFixIds("0").length === ORDER_COUNT);
  const stream = await venue.openStream(SELLER);
  const { after } = (await stream.callMethod("subscribe", { channel: "account" })).result;

  const cancelAll = () => send("DELETE", "orders?pair=BTC-USD&client_order_id=all");
  assertIncludes(await cancelAll(), { cancelled_count: ORDER_COUNT, duplicate: false });
  await waitUntil(() => listFixIds("4").length === ORDER_COUNT);
  assert.deepEqual(listFixIds("4"), expectedIds);
  const update = await waitUntil(() => stream.listMessages("account")[0]);
  const listIds = (orders) => orders.map((order) => order.client_order_id);
  assert.deepEqual(listIds(update.reports.slice(1).map((report) => report.order)), expectedIds);

  await venue.gateway.sendSignal("SIGTERM");
  await venue.startGateway();
  assertIncludes(await cancelAll(), { cancelled_count: ORDER_COUNT, duplicate: true });
  assert.deepEqual((await send("GET", "orders")).orders, []);
  const { orders } = await send("GET", "closed-orders?sort=ascending&limit=10000");
  assert.deepEqual(listIds(orders), expectedIds);
  const replay = await venue.openStream(SELLER);
  await replay.callMethod("subscribe", { channel: "account", after });
  assert.deepEqual(await waitUntil(() => replay.listMessages("account")[0]), update);
});

testKnownIssue(
  "a FIX answer does not wait for the reports of a large cancellation",
  /^the answer follows all reports/,
  async (context) => {
    const client = new FixClient(await Venue.start(context));
    await client.assertLogon("141=Y", "35=A");
    const messages = client.recordMessages();
    const placeAsk = (id) =>
      client.sendMessage("D", `11=${id}|55=BTC-USD|54=2|40=2|44=100|38=0.001`);
    for (let index = 0; index < ORDER_COUNT; index++) placeAsk(index);
    client.sendMessage("q", "11=all|530=1|55=BTC-USD");
    placeAsk("next");
    const findAnswerIndex = () => messages.findIndex((fields) => fields[11] === "next");
    await waitUntil(() => findAnswerIndex() >= 0);
    const reports = messages.slice(0, findAnswerIndex()).filter((fields) => fields[150] === "4");
    assert(reports.length < ORDER_COUNT, "the answer follows all reports");
  },
);

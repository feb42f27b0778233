/** A FIX status or delayed reply has the order's current state. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, TIMEOUT_MS, Venue, createOrder, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";

const ASK = "11=a|55=BTC-USD|54=2|40=2|44=100|38=10";
const TARGET = "55=BTC-USD|54=2";

test("an order of an earlier tick size keeps its status", async (context) => {
  const venue = await Venue.start(context);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("D", ASK, "150=0");
  await client.assertExchange("F", `11=c|41=a|${TARGET}`, "150=4");
  venue.runCommand("admin set-tick-size BTC-USD 5");
  await waitUntil(async () => {
    const { markets } = await venue.sendRequest(SELLER, "GET", "markets?pair=BTC-USD");
    return markets[0].tick_size === "5";
  });
  await client.assertExchange("H", `11=a|${TARGET}`, "150=I|39=4");
  await client.assertExchange("F", `11=c|41=a|${TARGET}`, "150=I|39=4");
});

test("a status is no older than the reports before it", async (context) => {
  const [MISSED_COUNT, LIVE_COUNT] = [6000, 300];
  const venue = await Venue.start(context);
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  await first.assertExchange("D", ASK, "150=0");
  await first.assertExchange("5", "58=done", "35=5");
  const stream = await venue.openStream(BUYER);
  const placeBid = (id) => stream.sendCall("place_order", createOrder(id, "buy", "100", "0.001"));
  for (let index = 0; index < MISSED_COUNT; index++) {
    placeBid(`missed-${index}`);
    if (index % 4 === 0) await waitUntil(() => stream.messages.length > index - 8);
  }
  await waitUntil(() => stream.messages.length === MISSED_COUNT);
  // The session reads this update of shard 1 after all those of shard 0.
  venue.runCommand(`deposit 1 SOL -a ${SELLER}`);
  await venue.sendRequest(SELLER, "GET", "orders");
  const second = new FixClient(venue);
  second.socket.pause();
  for (let index = 0; index < LIVE_COUNT; index++) {
    placeBid(`live-${index}`);
    await sleep(1);
    if (index !== LIVE_COUNT / 3) continue;
    second.sendMessage("A", `34=${first.nextSequence}|98=0|108=300|554=${second.token}`);
    second.sendMessage("H", `11=a|${TARGET}`);
  }
  second.socket.resume();
  const reports = await second.assertAnswers(
    "35=A",
    ...Array(MISSED_COUNT + LIVE_COUNT + 1).fill("35=8"),
  );
  const quantities = reports
    .filter((report) => report[11] === "a")
    .map((report) => Number(report[14]));
  assert.deepEqual(
    quantities,
    quantities.toSorted((left, right) => left - right),
  );
});

test("a replace that executes after its timeout leaves an open order", async (context) => {
  const REQUEST_TIMEOUT_MS = 8000;
  const direct = await Venue.start(context);
  const venue = await addProxiedGateway(context, direct, (config) =>
    config.replace(`${TIMEOUT_MS}`, `${REQUEST_TIMEOUT_MS}`),
  );
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  await first.assertExchange("D", ASK, "150=0");
  await first.assertExchange("D", `11=old|${TARGET}|40=2|44=200|38=1`, "150=0");
  await first.assertExchange("5", "58=done", "35=5");
  // The report of this fill waits, so the answer to the timeout is built after the next Logon.
  await venue.placeOrder("bid", "buy", "100", "1");
  await venue.sendRequest(SELLER, "GET", "orders");
  venue.proxy.setState("replies-stalled");
  const second = new FixClient(venue);
  second.socket.cork();
  second.sendMessage("A", `34=${first.nextSequence}|98=0|108=300|554=${second.token}`);
  second.sendMessage("G", `11=new|41=old|${TARGET}|40=2|44=201|38=1`);
  second.sendMessage("5", "58=done");
  second.socket.uncork();
  await second.assertAnswers("35=A", "35=5");
  await sleep(REQUEST_TIMEOUT_MS + 5000);
  venue.proxy.setState("open");
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders/client:new")).status);
  const third = new FixClient(venue);
  third.sendMessage("A", `34=${second.nextSequence}|98=0|108=300|554=${third.token}`);
  let received = "";
  third.socket.on("data", (data) => (received += data));
  third.sendMessage("H", `11=a|790=last|${TARGET}`);
  await waitUntil(() => received.includes("790=last"));
  assert(received.includes("\x01150=5\x01") && !received.includes("\x0139=4\x01"), received);
});

test("a reply that waited for a Logon has the order's current state", async (context) => {
  const REQUEST_TIMEOUT_MS = 8000;
  const direct = await Venue.start(context);
  const venue = await addProxiedGateway(context, direct, (config) =>
    config.replace(`${TIMEOUT_MS}`, `${REQUEST_TIMEOUT_MS}`),
  );
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  venue.proxy.setState("closed");
  first.sendMessage("D", ASK);
  first.sendMessage("D", `11=altered|${TARGET}|40=2|44=201|38=1`);
  await first.assertExchange("5", "58=done", "35=5");
  const second = new FixClient(direct);
  await second.assertLogon("141=Y", "35=A");
  await second.assertExchange("D", `11=altered|${TARGET}|40=2|44=200|38=1`, "150=0");
  await second.assertExchange("D", ASK, "150=0");
  await sleep(REQUEST_TIMEOUT_MS + 5000);
  venue.proxy.setState("open");
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders/client:a")).status);
  const third = new FixClient(venue);
  let received = "";
  third.socket.on("data", (data) => (received += data));
  third.sendMessage("A", `141=Y|98=0|108=300|554=${third.token}`);
  third.sendMessage("H", `11=a|790=last|${TARGET}`);
  await waitUntil(() => received.includes("790=last"));
  assert.doesNotMatch(received, /\b39=A/);
  assert.doesNotMatch(received.replaceAll("\x0110=", "\n"), /\b150=I.*\b11=altered/);
});

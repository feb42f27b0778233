/** Each request acts on the order that it names, in call order, also with two active gateways. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClockWrapper } from "./clock.js";
import { FixClient } from "./fix_client.js";
import { SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { addProxiedGateway, waitForAnswers, waitUntilQueued } from "./proxy.js";

const placeAsk = (id, options) => ["place_order", createOrder(id, "sell", "100", "0.01", options)];
const cancelOrder = (id) => ["cancel_order", {}, `client:${id}`];

/** Sends `calls` to a gateway that has not seen the effects of `changeVenue`. */
async function sendToLaggingGateway(context, venue, changeVenue, calls) {
  const lagging = await addProxiedGateway(context, venue);
  const stream = await lagging.openStream(SELLER);
  await stream.callMethod(...placeAsk("first", { time_in_force: "ioc" }));
  await lagging.sendRequest(SELLER, "GET", "orders");
  lagging.proxy.setState("stalled");
  await changeVenue();
  const ids = calls.map((call) => stream.sendCall(...call));
  await waitUntilQueued(stream);
  lagging.proxy.setState("open");
  return waitForAnswers(stream, ids);
}

test("pipelined cancellations on two gateways cancel their own orders", async (context) => {
  const venue = await Venue.start(context);
  const venues = [venue, await venue.addGateway(context)];
  const streams = await Promise.all(venues.map((target) => target.openStream(SELLER)));
  const tradeOnStream = async (stream, streamIndex) => {
    const names = [...Array(4000).keys()].map((index) => `${streamIndex}-${index}`);
    const ids = names.map((name) => {
      stream.sendCall(...placeAsk(name));
      return stream.sendCall(...cancelOrder(name));
    });
    const answers = await waitForAnswers(stream, ids);
    assert.deepEqual(
      answers.map(({ result }) => result?.order.client_order_id),
      names,
    );
  };
  await Promise.all(streams.map(tradeOnStream));
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders"), { orders: [] });
});

async function startGatewaysWithEqualNumbers(context) {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  // Event numbers start at the wall clock, so equal stopped clocks make them collide.
  for (const target of [venue, lagging]) await target.gateway.sendSignal("SIGKILL");
  const wrapper = createClockWrapper(new Date().toISOString().slice(0, 19).replace("T", " "));
  await Promise.all([venue, lagging].map((target) => target.startGateway(...wrapper)));
  return { venue, lagging };
}

test("a pipelined cancellation follows its order when another gateway uses its number", async (context) => {
  const { venue, lagging } = await startGatewaysWithEqualNumbers(context);
  const stream = await lagging.openStream(SELLER);
  await stream.callMethod(...placeAsk("first"));
  lagging.proxy.setState("stalled");
  await venue.placeOrder("other", "sell", "100", "1");
  const ids = [stream.sendCall(...placeAsk("ask")), stream.sendCall(...cancelOrder("ask"))];
  await waitUntilQueued(stream);
  lagging.proxy.setState("open");
  assertIncludes((await waitForAnswers(stream, ids))[1], {
    result: { order: { client_order_id: "ask", status: "cancelled" } },
  });
});

test("a FIX order gets a report when another gateway executes it under the same number", async (context) => {
  const { venue, lagging } = await startGatewaysWithEqualNumbers(context);
  const client = new FixClient(lagging);
  const formatAsk = (id) => `11=${id}|55=BTC-USD|54=2|40=2|44=100|38=1`;
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("D", formatAsk("first"), "150=0");
  lagging.proxy.setState("stalled");
  await venue.placeOrder("ask", "sell", "100", "1");
  client.sendMessage("D", formatAsk("ask"));
  await sleep(300);
  lagging.proxy.setState("open");
  await client.assertAnswers("11=ask|150=I");
});

test("equal dead-man switches of two bots each get their own event", async (context) => {
  const venue = await Venue.start(context);
  const createBot = (bot) =>
    venue.addGateway(context, (config) => config.replace("read_only", `bot = ${bot}\nread_only`));
  const streams = [];
  for (const bot of [1, 2]) streams.push(await (await createBot(bot)).openStream(SELLER));
  const feed = await venue.openStream(SELLER);
  await feed.callMethod("subscribe", { channel: "account" });
  const CALL_COUNT = 8000;
  const armSwitch = (stream) => {
    const params = { shard: 0, timeout_ms: 600_000 };
    const sendCall = () => stream.sendCall("set_dead_man_switch", params);
    return waitForAnswers(stream, Array.from({ length: CALL_COUNT }, sendCall));
  };
  const answers = (await Promise.all(streams.map(armSwitch))).flat();
  assert(answers.every(({ result }) => result));
  const { receipt_id } = await venue.placeOrder("last", "sell", "100", "1");
  await waitUntil(() => feed.listMessages("account").at(-1)?.receipt_id === receipt_id);
  const reports = feed.listMessages("account").flatMap(({ reports }) => reports);
  assert.equal(reports.length, 2 * CALL_COUNT + 1);
});

test("orders with a stale tag count still precede a later cancel_all_orders", async (context) => {
  const venue = await Venue.start(context);
  // The shard keeps four tags, and all tags of the last 2 s.
  const expireTags = async () => {
    const times = [];
    await waitUntil(async () => {
      const options = { time_in_force: "ioc" };
      const { order } = await venue.placeOrder(`${times.length}`, "sell", "100", "1", options);
      return times.push(Date.parse(order.created_at)) > 8 && times.at(-1) > times[2] + 2100;
    });
  };
  const calls = [placeAsk("a"), placeAsk("b"), ["cancel_all_orders", { pair: "BTC-USD" }]];
  const answers = await sendToLaggingGateway(context, venue, expireTags, calls);
  assertIncludes(answers[2], { result: { cancelled_count: 2 } });
});

test("a lagging gateway keeps call order and targets across repetitions", async (context) => {
  const venue = await Venue.start(context);
  const placeOrders = async () => {
    await venue.placeOrder("repeated", "sell", "100", "0.01");
    await venue.placeOrder("large", "sell", "100", "99");
  };
  const exchanges = [
    [placeAsk("repeated", { price: "101" }), { error: { code: "client_order_id_conflict" } }],
    [placeAsk("repeated"), { result: { duplicate: true } }],
    [cancelOrder("repeated"), { result: { order: { status: "cancelled" } } }],
    [cancelOrder("large"), { result: { order: { status: "cancelled" } } }],
    [placeAsk("needs-escrow", { quantity: "99" }), { result: { order: { status: "open" } } }],
    [cancelOrder("later"), { error: { code: "unknown_order" } }],
    [placeAsk("later"), { result: { order: { status: "open" } } }],
  ];
  const calls = exchanges.map(([call]) => call);
  assertIncludes(
    await sendToLaggingGateway(context, venue, placeOrders, calls),
    exchanges.map(([, answer]) => answer),
  );
});

test("a repetition after a timeout precedes its cancellation", async (context) => {
  const venue = await addProxiedGateway(context, await Venue.start(context), (config) =>
    config.replace(/request_timeout_ms.*/, "request_timeout_ms = 10000"),
  );
  const stream = await venue.openStream(SELLER);
  await stream.callMethod(...placeAsk("first"));
  venue.proxy.setState("closed");
  assertIncludes(await stream.callMethod(...placeAsk("ask")), { error: { code: "unknown" } });
  const ids = [stream.sendCall(...placeAsk("ask")), stream.sendCall(...cancelOrder("ask"))];
  await waitUntilQueued(stream);
  venue.proxy.setState("open");
  assertIncludes(await waitForAnswers(stream, ids), [
    { result: { order: { status: "open" } } },
    { result: { order: { status: "cancelled" } } },
  ]);
});

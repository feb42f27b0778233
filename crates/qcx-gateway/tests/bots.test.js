/** Batches, mass cancels, time ranges, the FIX drop copy, and cancel on disconnect. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

const createPlacement = (...terms) => ({ method: "place_order", params: createOrder(...terms) });
const INVALID_REQUEST = { error: { code: "invalid_request" } };

test("REST and WebSocket requests of bots", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 100 SOL -a ${SELLER}`);
  const send = (...request) => venue.sendRequest(SELLER, ...request);
  const countOrders = async () => (await send("GET", "orders")).orders.length;
  const placeInBothShards = async (id) => {
    for (const pair of ["BTC-USD", "SOL-USD"])
      await venue.placeOrder(`${id}-${pair}`, "sell", "500", "1", { pair });
  };

  await context.test("the time is the gateway's", async () => {
    const startTime = Date.now();
    const time = Date.parse((await send("GET", "time")).time);
    assert(startTime <= time && time <= Date.now());
  });

  await context.test("a batch executes in order, and once", async () => {
    const params = { client_order_id: "b", price: "102", quantity: "1" };
    const calls = [
      createPlacement("a", "sell", "101", "1"),
      { method: "replace_order", order: "client:a", params },
      createPlacement("large", "sell", "101", "1000"),
      { method: "cancel_order", order: "client:b", params: { client_order_id: "c" } },
    ];
    for (const invalid of [{ method: "cancel_order", order: "client:a", params: {} }, calls[0], {}])
      assertIncludes(await send("POST", "batch", { calls: [calls[0], invalid] }), INVALID_REQUEST);
    for (const duplicate of [false, true])
      assertIncludes(await send("POST", "batch", { calls }), {
        results: [
          { result: { order: { status: "open" }, duplicate } },
          { result: { order: { price: "102" } } },
          { error: { reason: "insufficient_escrow" } },
          { result: { order: { status: "cancelled" } } },
        ],
      });
    const many = Array.from({ length: 101 }, (_, index) =>
      createPlacement(`${index}`.padEnd(64, "-"), "sell", "500", "0.01"),
    );
    assertIncludes(await send("POST", "batch", { calls: many }), INVALID_REQUEST);
    await send("POST", "batch", { calls: many.slice(1) });
    assertIncludes(await send("DELETE", "orders?pair=BTC-USD"), { cancelled_count: 100 });
  });

  await context.test("without a pair, all pairs are cancelled once for each ID", async () => {
    await placeInBothShards("first");
    assertIncludes(await send("DELETE", "orders?deadline=2100-01-01T00:00:00Z"), INVALID_REQUEST);
    assertIncludes(await send("DELETE", "orders", { pair: "BTC-USD" }), INVALID_REQUEST);
    assertIncludes(await send("DELETE", "orders?client_order_id=all"), { cancelled_count: 2 });
    await placeInBothShards("second");
    assertIncludes(await send("DELETE", "orders?client_order_id=all"), { cancelled_count: 2 });
    assert.equal(await countOrders(), 2);
    const stream = await venue.openStream(SELLER);
    stream.sendCall("place_order", createOrder("pipelined", "sell", "500", "1"));
    assertIncludes(await stream.callMethod("cancel_all_orders"), {
      result: { cancelled_count: 3 },
    });
    assert.equal(await countOrders(), 0);
  });

  await context.test("history pages ascend, and trades and candles have time ranges", async () => {
    const prices = ["1", "2", "3", "4", "5"];
    for (const price of prices) await venue.placeOrder(`ask-${price}`, "sell", price, "1");
    for (const quantity of ["3", "2"])
      await venue.placeOrder(`bid-${quantity}`, "buy", "5", quantity);
    const fills = [];
    for (let page = { next: "" }; page.next !== undefined; fills.push(...page.fills))
      page = await send("GET", `fills?sort=ascending&limit=2${page.next && `&after=${page.next}`}`);
    assert.deepEqual(
      fills.map(({ price }) => price),
      prices,
    );

    const { time } = fills[3];
    for (const [query, expected] of [
      [`start_time=${time}`, ["5", "4"]],
      [`start_time=${fills[0].time}&limit=2`, ["2", "1"]],
      [`end_time=${time}&limit=2`, ["3", "2"]],
    ])
      assertIncludes(await send("GET", `markets/BTC-USD/trades?${query}`), {
        trades: expected.map((price) => ({ price })),
        complete_since: null,
      });
    const readCandles = async (query) =>
      (await send("GET", `markets/BTC-USD/candles?${query}`)).candles;
    const [first] = await readCandles("start_time=2020-01-01T00:00:00Z&limit=1");
    assert.equal(first.open, "1");
    assert.deepEqual(await readCandles(`end_time=${first.time}`), []);
    assertIncludes(
      await send("GET", `markets/BTC-USD/trades?start_time=${time}&end_time=${first.time}`),
      INVALID_REQUEST,
    );
  });
});

test("a drop copy has the orders of every interface", async (context) => {
  const venue = await Venue.start(context, (config) =>
    config.replace("read_only = false", "read_only = true\ndrop_copy = true"),
  );
  venue.runCommand(`order sell 2 BTC-USD -p 100 -a ${SELLER} --id 1`);
  const session = new FixClient(venue);
  // FIX requires ClOrdID(11) only of an order that has one.
  session.optionalTags = [11];
  await session.assertLogon("141=Y", "35=A", "150=0|37=0-1|38=2");
  await venue.placeOrder("bid", "buy", "100", "1");
  venue.runCommand(`replace 1 sell 1 BTC-USD -p 101 -a ${SELLER} --id 2`);
  venue.runCommand(`cancel 2 BTC-USD -a ${SELLER} --id 3`);
  await session.assertAnswers(
    "150=F|31=100",
    "150=4|37=0-1|38=2|14=1",
    "150=0|37=0-2|39=0|38=1|14=0|6=0",
    "150=4|37=0-2|38=1|14=0",
  );
  await session.assertExchange("D", "11=order|55=BTC-USD|54=2|40=2|38=1|44=100", "150=8|37=NONE");

  venue.runCommand(`order sell 1 BTC-USD -p 102 -a ${SELLER} --id 4`);
  await session.assertAnswers("150=0|37=0-4");
  await venue.gateway.sendSignal("SIGKILL");
  venue.runCommand(`order buy 1 BTC-USD -p 102 -a ${BUYER}`);
  await venue.startGateway();
  const resumed = Object.assign(new FixClient(venue), { optionalTags: [11] });
  await resumed.assertLogon(`34=${session.nextSequence}`, "35=A", "150=F|37=0-4|31=102");
});

test("a FIX mass cancel of one pair reports only the session's orders", async (context) => {
  const venue = await Venue.start(context);
  await venue.placeOrder("rest", "sell", "100", "1");
  const session = new FixClient(venue);
  await session.assertLogon("141=Y", "35=A");
  await session.assertExchange("D", "11=own|55=BTC-USD|54=2|40=2|38=1|44=101", "150=0");
  const messages = session.recordMessages();
  session.sendMessage("q", "11=all|530=1|55=BTC-USD");
  session.sendMessage("D", "11=last|55=BTC-USD|54=2|40=2|38=1|44=101");
  await waitUntil(() => messages.some((fields) => fields[11] === "last"));
  const ids = messages.flatMap((fields) => fields[11] ?? []);
  assert.deepEqual(ids.sort(), ["all", "last", "own"]);
});

test("cancel on disconnect", async (context) => {
  const venue = await Venue.start(context);
  const countOrders = () => venue.runCommand(`orders -a ${BUYER}`).open_orders.length;
  const openSession = async (id, options) => {
    const session = new FixClient(venue, BUYER);
    session.sendMessage("A", `141=Y${options}|98=0|108=30|554=${session.token}`);
    await waitUntil(() => session.lastReceivedSequence > 0);
    const orderCount = countOrders();
    session.sendMessage("D", `11=${id}|55=BTC-USD|54=1|40=2|38=1|44=100`);
    await waitUntil(() => countOrders() > orderCount);
    return session;
  };
  (await openSession("kept", "")).socket.destroy();
  const session = await openSession("cancelled", "|8013=Y");
  assert.equal(countOrders(), 2);
  session.sendMessage("D", "11=in-flight|55=BTC-USD|54=1|40=2|38=1|44=100");
  session.socket.end();
  const getStatus = async () =>
    (await venue.sendRequest(BUYER, "GET", "orders/client:in-flight")).status;
  await waitUntil(async () => (await getStatus()) === "cancelled");
  assert.equal(countOrders(), 0);

  await openSession("shutdown", "|8013=Y");
  await venue.gateway.sendSignal("SIGTERM");
  await waitUntil(() => countOrders() === 0);
});

test("cancel on disconnect completes after an outage that exceeds the timeout", async (context) => {
  const REQUEST_TIMEOUT_MS = 3000;
  const venue = await Venue.start(context, (config) =>
    config.replace(/(?<=request_timeout_ms = )\d+/, REQUEST_TIMEOUT_MS),
  );
  venue.runCommand(`order sell 1 BTC-USD -p 100 -a ${SELLER}`);
  const session = new FixClient(venue);
  await session.assertLogon("141=Y|8013=Y", "35=A");
  await venue.killNodes(0, 1, 2, 3);
  session.socket.destroy();
  // An attempt ends at most 4 s after the request timeout.
  await sleep(REQUEST_TIMEOUT_MS + 5000);
  venue.runCommand("cluster up");
  await waitUntil(() => venue.runCommand(`orders -a ${SELLER}`).open_orders.length === 0);
});

test("cancel on disconnect reaches a halted pair when it resumes, and no later order", async (context) => {
  const venue = await Venue.start(context);
  const listPairs = () =>
    venue.runCommand(`orders -a ${SELLER}`).open_orders.map(({ pair }) => pair);
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  for (const pair of ["BTC-USD", "SOL-USD"])
    venue.runCommand(`order sell 1 ${pair} -p 100 -a ${SELLER}`);
  const session = new FixClient(venue);
  await session.assertLogon("141=Y|8013=Y", "35=A");
  venue.runCommand("admin set-rules BTC-USD --status halted");
  session.socket.destroy();
  await waitUntil(() => listPairs().length === 1);
  venue.runCommand(`order sell 1 SOL-USD -p 100 -a ${SELLER}`);
  venue.runCommand("admin set-rules BTC-USD --status open");
  await waitUntil(() => !listPairs().includes("BTC-USD"));
  assert.deepEqual(listPairs(), ["SOL-USD"]);
});

test("a replace behind the trigger does not arm the stop again", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 1000 USD --pair BTC-USD -a ${SELLER}`);
  for (const command of [
    "deposit 1 BTC",
    "order buy 1 BTC-USD -p 90",
    "order sell 1 BTC-USD -p 100",
  ])
    venue.runCommand(`${command} -a ${BUYER}`);
  await venue.placeOrder("stop", "sell", "105", "1", { type: "stop_limit", stop_price: "90" });
  const params = { client_order_id: "replacement", pair: "BTC-USD", price: "104", quantity: "1" };
  const calls = [
    createPlacement("trigger", "sell", "90", "1"),
    createPlacement("rebound", "buy", "100", "1"),
    { method: "replace_order", order: "client:stop", params },
  ];
  const { results } = await venue.sendRequest(SELLER, "POST", "batch", { calls });
  assertIncludes(results[2], { error: { reason: "target_without_stop" } });
  const triggered = await venue.sendRequest(SELLER, "GET", "orders/client:stop");
  assertIncludes(triggered, { status: "open", price: "105" });
  assert.ok(triggered.triggered_at);
  const session = new FixClient(venue);
  await session.assertLogon("141=Y", "35=A");
  const amendment = "11=fix|41=stop|55=BTC-USD|54=2|38=1|40=4|44=104|99=90";
  await session.assertExchange("G", amendment, "35=9|11=fix|434=2");
});

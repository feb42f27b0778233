import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { once } from "node:events";
import net from "node:net";
import path from "node:path";
import { test } from "node:test";
import {
  BUYER,
  EXECUTABLE,
  SELLER,
  TIMEOUT_MS,
  Venue,
  assertIncludes,
  createOrder,
  waitUntil,
} from "./harness.js";

for (const isNodeKilled of [false, true]) {
  test(`the manual's curl commands trade (isNodeKilled: ${isNodeKilled})`, async (context) => {
    const venue = await Venue.start(context);
    const manual = fs.readFileSync(`${import.meta.dirname}/../../../docs/gateway.md`, "utf8");
    const script = manual.match(/```sh\nAPI=.*\n([^`]+)```/)[1];
    const env = {
      API: `http://${venue.addresses.http_address}/v1`,
      PATH: `${path.dirname(EXECUTABLE)}:${process.env.PATH}`,
    };
    if (isNodeKilled) venue.signalNode(0, "SIGKILL");
    const output = execFileSync("bash", ["--norc", "-euc", script], {
      cwd: venue.directory,
      env,
      encoding: "utf8",
    });
    assertIncludes(
      output.split("\n", 4).map((line) => JSON.parse(line)),
      [
        { order: { status: "open" } },
        {
          order: { status: "filled" },
          fills: [{ price: "64000", quantity: "0.2", value: "12800" }],
        },
        { bids: [], asks: [["64000", "0.3"]] },
        { order: { status: "cancelled", filled_quantity: "0.2" } },
      ],
    );
  });
}

test("orders can be reduced, replaced, cancelled and read", async (context) => {
  const venue = await Venue.start(context);
  const send = (...request) => venue.sendRequest(SELLER, ...request);
  const { order } = await venue.placeOrder("a/<b>%", "sell", "100", "5");
  assertIncludes(await send("GET", `orders/${encodeURIComponent("client:a/<b>%")}`), order);
  for (const duplicate of [false, true]) {
    const result = await send("POST", `orders/${order.order_id}/reduce`, {
      client_order_id: "reduce",
      quantity: "1",
    });
    assertIncludes(result, { duplicate, order: { open_quantity: "4" } });
  }
  await venue.placeOrder("bid", "buy", "101", "1.5");
  const replacement = { client_order_id: "replace", price: "102", quantity: "2" };
  assertIncludes(await send("POST", `orders/${order.order_id}/replace`, replacement), {
    order: { ...replacement, prior_filled_quantity: "1.5" },
  });
  assertIncludes(await send("GET", `orders/${order.order_id}`), {
    status: "replaced",
    filled_value: "150",
  });
  assertIncludes(await send("DELETE", `orders/${order.order_id}`), {
    httpStatus: 422,
    error: { reason: "unknown_target" },
  });
  venue.runCommand(`order sell 1 BTC-USD --price 200 -a ${SELLER}`);
  assertIncludes(await send("GET", "orders"), {
    orders: [replacement, { client_order_id: null, price: "200" }],
  });
  assertIncludes(await send("GET", "balances"), {
    balances: [
      { asset: "USD", available: "150" },
      { asset: "BTC", reserved: "3" },
    ],
  });
  assertIncludes(await send("DELETE", "orders?pair=btc-usd"), { cancelled_count: 2 });
  assertIncludes(await send("GET", "orders?pair=BTC-USD"), { orders: [] });
  assertIncludes(await venue.placeOrder("ioc", "buy", "1", "1", { time_in_force: "ioc" }), {
    order: { status: "cancelled" },
  });

  const expiry = { time_in_force: "gtt", expire_time: "2200-01-01T00:00:00.000000Z" };
  assertIncludes(await venue.placeOrder("guarded", "sell", "300", "1", expiry), { order: expiry });
  await send("PUT", "dead-man-switch", { shard: 0, timeout_ms: 100 });
  await waitUntil(async () => (await send("GET", "orders/client:guarded")).status === "cancelled");

  assertIncludes(await send("GET", "markets?pair=BTC-USD"), { markets: [{ tick_size: "0.01" }] });
  assertIncludes(await send("GET", "markets/BTC-USD/book"), { bids: [], asks: [] });
  assertIncludes(await send("GET", "markets/BTC-USD/trades"), {
    trades: [{ price: "100", taker_side: "buy" }],
  });
  assertIncludes(await send("GET", "markets/BTC-USD/candles"), {
    candles: [{ close: "100", volume: "1.5" }],
  });
});

test("bad requests get typed errors", async (context) => {
  const venue = await Venue.start(context, (config) =>
    config.replace("read_only = false", "read_only = true"),
  );
  const createBid = (options) => createOrder("bid", "buy", "100", "1", options);
  for (const [request, httpStatus, code, cause] of [
    [[undefined, "GET", "markets"], 401, "unauthenticated", /Bearer/],
    [[SELLER, "POST", "orders", createBid()], 403, "forbidden", /read_only/],
    [[BUYER, "GET", "order"], 404, "not_found", /openapi/],
    [[BUYER, "PUT", "orders"], 405, "not_found", /PUT/],
    [[BUYER, "GET", "orders/17"], 400, "invalid_request", /order_id/],
    [[BUYER, "GET", "orders/9-17"], 404, "not_found", /shard 9/],
    [[BUYER, "DELETE", "orders/client:none"], 404, "unknown_order", /none/],
    [[BUYER, "GET", "receipts/0-99"], 404, "not_found", /0-99/],
    [[BUYER, "GET", "markets/BTC-USD/book?limit=x"], 400, "invalid_request", /limit/],
    [[BUYER, "PUT", "dead-man-switch", { shard: 0 }], 400, "invalid_request", /timeout_ms/],
    ...[
      ["{", /EOF/],
      [" ".repeat(65_537), /limit/],
      [createBid({ price: 100 }), /price.*string/],
      [createBid({ price: "100.001" }), /price.*multiple of 0.01/],
      [createBid({ quantity: "-1" }), /quantity/],
      [createBid({ size: "1" }), /unknown field `size`/],
      [createBid({ type: "market" }), /must not have a price/],
      [createBid({ client_order_id: "a b" }), /client_order_id/],
    ].map(([body, cause]) => [[BUYER, "POST", "orders", body], 400, "invalid_request", cause]),
    [[BUYER, "POST", "orders", createBid({ pair: "X" })], 404, "unknown_pair", /"X"/],
    [[BUYER, "POST", "orders", createBid({ quantity: "99999" })], 422, "rejected", /escrow/],
    [[BUYER, "POST", "orders", createBid({ quantity: "99999.0" })], 422, "rejected", /escrow/],
    [[BUYER, "POST", "orders", createBid()], 409, "client_order_id_conflict", /"bid"/],
  ]) {
    const response = await venue.sendRequest(...request);
    assertIncludes(response, { httpStatus, error: { code } });
    assert.match(response.error.message, cause);
  }
  const placeOrder = () => venue.placeOrder("sol", "buy", "1", "1", { pair: "SOL-USD" });
  assert.match((await placeOrder()).error.message, /not registered in shard 1/);
  venue.runCommand(`deposit 10 USD --pair SOL-USD -a ${BUYER}`);
  assertIncludes(await placeOrder(), { order: { status: "open" } });
});

test("a timeout is unknown, and a repetition settles it", async (context) => {
  const venue = await Venue.start(context, (config) => config.replace(`${TIMEOUT_MS}`, "1000"));
  const placeOrder = (id) => venue.placeOrder(id, "sell", "100", "1");
  await waitUntil(async () => (await placeOrder("first")).order);
  await venue.pauseNodes(0, 1);
  const response = await placeOrder("second");
  [0, 1].forEach((index) => venue.signalNode(index, "SIGCONT"));
  assertIncludes(response, { httpStatus: 504, error: { code: "unknown" } });
  await waitUntil(async () => (await placeOrder("second")).order);
  assert.equal(venue.runCommand(`orders -a ${SELLER}`).open_orders.length, 2);
});

test("killing the gateway and a node under load duplicates and loses nothing", async (context) => {
  const [ROUND_COUNT, WORKER_COUNT] = [8, 32];
  const venue = await Venue.start(context);
  await venue.placeOrder("ask", "sell", "10000", "100");
  const placeBid = (index) => venue.placeOrder(`bid-${index}`, "buy", "10000", "0.0001");
  const answers = new Map();
  let sentCount = 0;
  async function sendUntilKilled() {
    for (;;) {
      const index = sentCount++;
      answers.set(index, await placeBid(index));
    }
  }
  for (let round = 0; round < ROUND_COUNT; round++) {
    const workers = Promise.allSettled(Array.from({ length: WORKER_COUNT }, sendUntilKilled));
    const minAnswerCount = answers.size + 2 * WORKER_COUNT;
    if (round === ROUND_COUNT / 2) venue.signalNode(1, "SIGKILL");
    await waitUntil(() => answers.size >= minAnswerCount);
    await venue.gateway.sendSignal("SIGKILL");
    for (const { reason } of await workers) assert(reason instanceof TypeError, reason);
    await venue.startGateway();
  }
  // Every kill above can fall between two batches. Without a quorum, a stored order has no answer.
  const nodeConfig = fs.readFileSync(venue.getPath("nodes/node-2/node.toml"), "utf8");
  const statusUrl = `http://${nodeConfig.match(/status_listen_address = "(.+)"/)[1]}/status`;
  const countPendingRequests = async () =>
    (await (await fetch(statusUrl)).json()).groups[0].ordering.pending_request_count;
  // A restarted gateway sends no order before it has read the account's feeds.
  answers.set(sentCount, await placeBid(sentCount++));
  await waitUntil(async () => (await countPendingRequests()) === 0);
  venue.signalNode(0, "SIGSTOP");
  // Until all its threads have stopped, the node can help to commit an order that gets no receipt.
  const taskDirectory = `/proc/${parseInt(fs.readFileSync(venue.getPath("nodes/node-0/node.pid")))}/task`;
  const isStopped = (task) =>
    fs.readFileSync(`${taskDirectory}/${task}/stat`, "utf8").includes(") T ");
  await waitUntil(() => fs.readdirSync(taskDirectory).every(isStopped));
  const stalledWorker = assert.rejects(sendUntilKilled(), TypeError);
  await waitUntil(async () => (await countPendingRequests()) > 0);
  await venue.gateway.sendSignal("SIGKILL");
  await stalledWorker;
  venue.signalNode(0, "SIGCONT");
  await venue.startGateway();

  let interruptedCount = 0;
  for (let index = 0; index < sentCount; index++) {
    const result = await placeBid(index);
    assertIncludes(result, { order: { status: "filled", client_order_id: `bid-${index}` } });
    if (answers.has(index)) assert.deepEqual(result, { ...answers.get(index), duplicate: true });
    else if (result.duplicate) interruptedCount++;
  }
  context.diagnostic(`${interruptedCount} of ${sentCount} orders were stored but not answered`);
  assert(interruptedCount > 0);
  // Each order costs 1 USD.
  const { balances } = await venue.sendRequest(BUYER, "GET", "balances");
  assertIncludes(balances[0], { asset: "USD", available: `${1_000_000 - sentCount}` });
  const { receipt_id } = answers.values().next().value;
  assert.equal(`0-${(await venue.verifyReceipt(BUYER, receipt_id)).update.feed_index}`, receipt_id);

  const ask = await venue.sendRequest(SELLER, "GET", "orders/client:ask");
  assert.equal(ask.filled_value, `${sentCount}`);
  assert.deepEqual(await venue.gateway.sendSignal("SIGTERM"), [0, null]);
  fs.rmSync(venue.getPath("gateway/data"), { recursive: true });
  await venue.startGateway();
  assert.deepEqual(await venue.sendRequest(SELLER, "GET", `orders/${ask.order_id}`), ask);
});

test("more connections than the open file limit leave descriptors free", async (context) => {
  const FILE_LIMIT = 128;
  const venue = await Venue.start(context);
  await venue.gateway.sendSignal("SIGTERM");
  await venue.startGateway("prlimit", `--nofile=${FILE_LIMIT}`);
  const stream = await venue.openStream(SELLER);
  const port = venue.addresses.http_address.split(":")[1];
  const sockets = Array.from({ length: 2 * FILE_LIMIT }, () => net.connect(port, "127.0.0.1"));
  await Promise.all(sockets.map((socket) => once(socket, "connect")));
  assert((await stream.callMethod("place_order", createOrder("a", "sell", "100", "1"))).result);
  assert(fs.readdirSync(`/proc/${venue.gateway.child.pid}/fd`).length < 0.75 * FILE_LIMIT);
  sockets.forEach((socket) => socket.destroy());
  assertIncludes(await venue.placeOrder("a", "sell", "100", "1"), { duplicate: true });
});

test("the OpenAPI document lists every reject reason of the protocol", () => {
  const readFile = (name) => fs.readFileSync(`${import.meta.dirname}/${name}`, "utf8");
  const [, variants] = readFile("../../qcx-protocol/schema.txt").match(
    /enum RejectReason\n((?: .*\n)+)/,
  );
  const { RejectReason } = JSON.parse(readFile("../static/openapi.json")).components.schemas;
  assert.deepEqual(RejectReason.enum.sort(), variants.match(/\w+/g).sort());
});

test("a second gateway stops before it opens the first one's log", async (context) => {
  const venue = await Venue.start(context);
  const runGateway = () => venue.runCommand("gateway");
  assert.throws(runGateway, { stdout: /data directory .* is locked by another process/ });
  assertIncludes(await venue.placeOrder("ask", "sell", "100", "1"), { httpStatus: 200 });
});

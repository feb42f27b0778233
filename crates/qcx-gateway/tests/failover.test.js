/** Client order IDs on several gateways, after disk loss, and across a stall. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, TIMEOUT_MS, Venue } from "./harness.js";
import { assertIncludes, createOrder, waitUntil } from "./harness.js";
import { Initiator } from "./initiator.js";

const WITHDRAWAL = { shard: 0, asset: "USD", amount: "1", address: "iban-1" };
const TRANSFER = { source_shard: 0, destination_shard: 1, asset: "USD", amount: "1" };

async function startVenue(context) {
  const venue = await Venue.start(context, (config) =>
    config.replaceAll("can_withdraw = false", "can_withdraw = true"),
  );
  venue.runCommand(`deposit 1000 USD --pair SOL-USD -a ${BUYER}`);
  return venue;
}

async function listDollars(venue) {
  const { balances } = await venue.sendRequest(BUYER, "GET", "balances");
  return balances.filter(({ asset }) => asset === "USD").map(({ available }) => available);
}

test("a gateway with an empty or damaged disk returns the original outcomes", async (context) => {
  const venue = await startVenue(context);
  let seller = await new Initiator(context, venue, SELLER).waitForLogon();
  const ask = "35=D|11=ask|55=BTC-USD|54=2|40=2|44=100|38=2";
  await seller.assertExchange(ask, "150=0");
  const bid = createOrder("bid", "buy", "100", "1");
  const requests = [
    ["POST", "orders", bid],
    ["POST", "orders", createOrder("low", "buy", "1", "2")],
    ["POST", "orders/client:low/replace", { client_order_id: "new", price: "2", quantity: "2" }],
    ["DELETE", "orders/client:new?client_order_id=cancel"],
    ["POST", "withdrawals", { client_order_id: "withdrawal", ...WITHDRAWAL }],
  ];
  const answers = [];
  for (const request of requests) answers.push(await venue.sendRequest(BUYER, ...request));
  await seller.assertExchange(null, "150=F");
  const directory = venue.getPath("gateway/data");
  for (const damageStore of [
    () => fs.rmSync(directory, { recursive: true }),
    () => fs.writeFileSync(`${directory}/cache/0.jnl`, "x".repeat(512), { flag: "r+" }),
  ]) {
    await Promise.all([venue.gateway.sendSignal("SIGKILL"), seller.sendSignal("SIGKILL")]);
    damageStore();
    await venue.startGateway();
    assertIncludes(await venue.placeOrder("bid", "buy", "1", "1"), {
      httpStatus: 409,
    });
    for (const [index, request] of requests.entries()) {
      const expected = { ...answers[index], httpStatus: 200, duplicate: true };
      assert.deepEqual(await venue.sendRequest(BUYER, ...request), expected);
    }
    const { result } = await (await venue.openStream(BUYER)).callMethod("place_order", bid);
    assertIncludes(result, { receipt_id: answers[0].receipt_id, duplicate: true });
    seller = await new Initiator(context, venue, SELLER, seller, "Y").waitForLogon();
    await seller.assertExchange("35=H|11=ask|55=BTC-USD|54=2", "150=I|39=1|14=1");
    await seller.assertExchange(ask, "150=I|39=1|14=1");
  }
  await seller.assertExchange("35=F|11=stop|41=ask|55=BTC-USD|54=2", "150=4|14=1");
  assert.deepEqual(await listDollars(venue), ["999899", "1000"]);
});

test("a repeated mass cancel of all pairs cancels no later order", async (context) => {
  // The conflict with another shard's ID is answered at the timeout.
  const venue = await Venue.start(context, (config) =>
    config.replace(/(?<=request_timeout_ms = )\d+/, "10000"),
  );
  const createAsk = (id, pair) => `11=${id}|55=${pair}|54=2|40=2|44=100|38=1`;
  const logOn = async (target) => {
    const client = new FixClient(target);
    await client.assertLogon("141=Y", "35=A");
    return client;
  };
  await venue.placeOrder("first", "sell", "100", "1");
  const client = await logOn(venue);
  await client.assertExchange("q", "11=all|530=7", "35=r|531=7|533=1");

  // The second order is in a shard in which the account was not registered at the mass cancel.
  venue.runCommand(`deposit 1 SOL -a ${SELLER}`);
  for (const pair of ["BTC-USD", "SOL-USD"])
    await venue.placeOrder(pair, "sell", "100", "1", { pair });
  for (const session of [client, await logOn(await venue.addGateway(context))]) {
    await session.assertExchange("q", "11=all|530=7", "35=r|531=7|533=1");
    await session.assertExchange("q", "11=first|530=7", "35=r|531=0");
    await session.assertExchange("D", createAsk("all", "BTC-USD"), "150=8|103=6");
    assert.equal((await venue.sendRequest(SELLER, "GET", "orders")).orders.length, 2);
  }
  client.sendMessage("q", "11=next|530=7");
  const answers = await client.assertExchange(
    "D",
    createAsk("next", "BTC-USD"),
    "11=next",
    "11=next",
  );
  assert.deepEqual(answers.map((answer) => answer[533] ?? answer[103]).sort(), ["2", "6"]);
});

test("two gateways that receive the same requests at once execute each once", async (context) => {
  const venue = await startVenue(context);
  const venues = [venue, await venue.addGateway(context)];
  await venue.placeOrder("ask", "sell", "10000", "100");
  const requests = [...Array(40).keys()].flatMap((index) => [
    ["orders", createOrder(`order-${index}`, "buy", "10000", "0.0001")],
    ["withdrawals", { client_order_id: `withdrawal-${index}`, ...WITHDRAWAL }],
    ["transfers", { client_order_id: `transfer-${index}`, ...TRANSFER }],
  ]);
  const sendToBoth = (request) =>
    Promise.all(venues.map((target) => target.sendRequest(BUYER, "POST", ...request)));
  for (const [first, second] of await Promise.all(requests.map(sendToBoth))) {
    assertIncludes(first, { httpStatus: 200 });
    assertIncludes(second, { httpStatus: 200, receipt_id: first.receipt_id, order: first.order });
  }
  assert.deepEqual(await listDollars(venue), ["999880", "1040"]);

  for (let index = 0; index < 10; index++) {
    await venues[0].placeOrder(`resting-${index}`, "buy", "1", "1");
    assertIncludes(await venues[1].sendRequest(BUYER, "DELETE", `orders/client:resting-${index}`), {
      order: { status: "cancelled" },
    });
  }
});

test("another gateway completes the transfers of a killed one", async (context) => {
  const venue = await startVenue(context);
  const transferEscrow = (target, id) =>
    target.sendRequest(BUYER, "POST", "transfers", { client_order_id: `${id}`, ...TRANSFER });
  const [ids, stream] = [[...Array(20).keys()], await venue.openStream(BUYER)];
  await listDollars(venue);
  await stream.callMethod("subscribe", { channel: "account" });
  stream.socket.on("message", () => venue.gateway.child.kill("SIGKILL"));
  await Promise.allSettled([...ids.map((id) => transferEscrow(venue, id)), venue.gateway.exit]);
  const standby = await venue.addGateway(context);
  for (const id of ids) assertIncludes(await transferEscrow(standby, id), { httpStatus: 200 });
  assert.deepEqual(await listDollars(standby), ["999980", "1020"]);
});

test("an order that times out in a stall expires, and a waiting one commits", async (context) => {
  const venue = await Venue.start(context);
  const shortTimeout = await venue.addGateway(context, (config) =>
    config.replace(`${TIMEOUT_MS}`, "1000"),
  );
  await waitUntil(async () => (await shortTimeout.placeOrder("ask", "sell", "100", "10")).order);
  const placeBid = (target, id) => target.placeOrder(id, "buy", undefined, "1", { type: "market" });
  await waitUntil(async () => (await placeBid(shortTimeout, "first")).order);
  await venue.pauseNodes(0, 1);
  const waiting = placeBid(venue, "waiting");
  const timedOut = await placeBid(shortTimeout, "timed-out");
  [0, 1].forEach((index) => venue.signalNode(index, "SIGCONT"));
  assertIncludes(timedOut, { httpStatus: 504 });
  assertIncludes(await waiting, { order: { status: "filled" } });
  const status = await waitUntil(async () => {
    const { httpStatus } = await shortTimeout.sendRequest(BUYER, "GET", "orders/client:timed-out");
    return httpStatus < 500 && httpStatus;
  });
  assert.equal(status, 404);
  assert.deepEqual(await listDollars(venue), ["999800"]);
});

test("only its owner can read the data directory", async (context) => {
  const venue = await Venue.start(context);
  const directory = venue.getPath("gateway/data");
  await venue.gateway.sendSignal("SIGKILL");
  fs.chmodSync(directory, 0o755);
  await venue.startGateway();
  // A running gateway can rename a temporary file between the listing and the stat.
  await venue.gateway.sendSignal("SIGKILL");
  for (const name of ["", ...fs.readdirSync(directory, { recursive: true })]) {
    assert.equal(fs.statSync(`${directory}/${name}`).mode & 0o077, 0, name);
  }
});

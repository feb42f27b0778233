/** Cancel on disconnect starts on time, reaches every earlier order, and no later one. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";

const formatAsk = (id) => `11=${id}|55=BTC-USD|54=2|40=2|44=100|38=1`;
const countOrders = (venue) => venue.runCommand(`orders -a ${SELLER}`).open_orders.length;

async function placeCoveredAsk(venue) {
  const client = new FixClient(venue);
  await client.assertLogon("141=Y|8013=Y", "35=A");
  await client.assertExchange("D", formatAsk("old"), "150=0");
  return client;
}

test("SIGTERM cancels the orders of a client that reads no output", async (context) => {
  const venue = await Venue.start(context);
  const client = await placeCoveredAsk(venue);
  client.socket.pause();
  // The Heartbeats exceed the socket's buffers and the gateway's queue.
  for (let index = 0; index < 8000; index++) client.sendMessage("1", `112=${"x".repeat(3000)}`);
  let unsentCount;
  await waitUntil(async () => {
    unsentCount = client.socket.writableLength;
    await sleep(500);
    return unsentCount === client.socket.writableLength;
  });
  await venue.gateway.sendSignal("SIGTERM");
  assert.equal(countOrders(venue), 0);
});

test("a gateway that returns after a failover cancels only earlier orders", async (context) => {
  const venue = await Venue.start(context);
  const proxied = await addProxiedGateway(context, venue);
  const client = await placeCoveredAsk(proxied);
  proxied.proxy.setState("closed");
  await client.assertExchange("5", "58=failover", "35=5");
  await client.waitUntilClosed();
  await sleep(1100);
  await venue.placeOrder("new", "sell", "100", "1");
  proxied.proxy.setState("open");
  const readOrder = (id) => venue.sendRequest(SELLER, "GET", `orders/client:${id}`);
  await waitUntil(async () => (await readOrder("old")).status === "cancelled");
  assertIncludes(await readOrder("new"), { status: "open" });
});

for (const isRestarted of [false, true])
  test(`an order that was repeated elsewhere stays open, with isRestarted ${isRestarted}`, async (context) => {
    const venue = await Venue.start(context);
    const proxied = await addProxiedGateway(context, venue);
    const client = await placeCoveredAsk(proxied);
    proxied.proxy.setState("replies-stalled");
    client.sendMessage("D", formatAsk("own"));
    const readStatus = async (id) =>
      (await venue.sendRequest(SELLER, "GET", `orders/client:${id}`)).status;
    await waitUntil(() => readStatus("own"));
    proxied.proxy.setState("closed");
    for (const id of ["repeated", "unsent"]) client.sendMessage("D", formatAsk(id));
    await client.assertExchange("5", "58=failover", "35=5");
    await client.waitUntilClosed();
    await sleep(1100);
    const successor = new FixClient(venue);
    await successor.assertLogon("141=Y", "35=A", "11=own|150=0");
    await successor.assertExchange("D", `97=Y|${formatAsk("repeated")}`, "150=0");
    if (isRestarted) {
      // The answer to a Logon that needs a commit shows that the cutoff is stored.
      const other = new FixClient(proxied, BUYER);
      await other.assertLogon("141=Y", "35=A");
      await proxied.gateway.sendSignal("SIGKILL");
      await proxied.startGateway();
    }
    proxied.proxy.setState("open");
    await waitUntil(async () => (await readStatus("own")) === "cancelled");
    // A cancellation of "repeated" would be in the same queue, and at most one step later.
    await proxied.placeOrder("barrier", "sell", "100", "1", { time_in_force: "ioc" });
    assert.deepEqual(
      [await readStatus("old"), await readStatus("repeated")],
      ["cancelled", "open"],
    );
    await waitUntil(async () => (await readStatus("unsent")) !== "open");
  });

test("a gateway that was paused cancels its own orders, and no later one", async (context) => {
  const venue = await Venue.start(context);
  const paused = await venue.addGateway(context);
  const client = await placeCoveredAsk(paused);
  await paused.pauseGateway();
  client.sendMessage("D", formatAsk("unread"));
  client.socket.end();
  await sleep(1100);
  await venue.placeOrder("new", "sell", "100", "1");
  paused.gateway.child.kill("SIGCONT");
  const readStatus = async (id) =>
    (await paused.sendRequest(SELLER, "GET", `orders/client:${id}`)).status;
  await waitUntil(async () => (await readStatus("old")) === "cancelled");
  await waitUntil(async () => (await readStatus("unread")) !== "open");
  assert.equal(await readStatus("new"), "open");
});

test("a connection that ends soon after a pause leaves no order open", async (context) => {
  const venue = await Venue.start(context);
  const paused = await addProxiedGateway(context, venue);
  for (const isIdle of [true, false]) {
    const client = new FixClient(paused);
    const messages = client.recordMessages();
    const waitForReport = (id) => waitUntil(() => messages.some((it) => it[11] === id));
    const [before, during] = ["before", "during"].map((name) => `${name}-${isIdle}`);
    client.sendMessage("A", `141=Y|8013=Y|98=0|108=30|554=${client.token}`);
    client.sendMessage("D", formatAsk(`first-${isIdle}`));
    await waitForReport(`first-${isIdle}`);
    // This order is sent before the pause, and executes in it.
    paused.proxy.setState("stalled");
    client.sendMessage("D", formatAsk(before));
    client.sendMessage("1", "112=queued");
    await waitUntil(() => messages.some((fields) => fields[112] === "queued"));
    await paused.pauseGateway();
    paused.proxy.setState("open");
    client.sendMessage("D", formatAsk(during));
    await sleep(3100);
    paused.gateway.child.kill("SIGCONT");
    await waitForReport(during);
    if (!isIdle) {
      await paused.placeOrder("rest", "sell", "100", "1");
      client.sendMessage("1", "112=open");
      await waitUntil(() => messages.some((fields) => fields[112] === "open"));
    }
    client.socket.destroy();
    await waitUntil(() => countOrders(venue) === 0);
  }
});

test("a cancellation that waits for a halt survives a tick change and a restart", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand("admin set-tick-size BTC-USD 0.5");
  // This read gives the gateway the new listing.
  await venue.sendRequest(SELLER, "GET", "markets?pair=BTC-USD");
  await placeCoveredAsk(venue);
  venue.runCommand("admin halt");
  await venue.gateway.sendSignal("SIGTERM");
  await venue.startGateway();
  assert.equal(countOrders(venue), 1);
  venue.runCommand("admin resume");
  await waitUntil(() => countOrders(venue) === 0);
});

test("a Logon that resets a session can ask for cancel on disconnect", async (context) => {
  const venue = await Venue.start(context);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  venue.runCommand(`order sell 1 BTC-USD -p 100 -a ${SELLER}`);
  await client.assertLogon("34=1|141=Y|8013=Y", "35=A");
  client.socket.destroy();
  await waitUntil(() => countOrders(venue) === 0);
});

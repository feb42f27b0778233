/** Missing knowledge is not reported as the absence of an order. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { addProxiedGateway, waitForAnswers, waitUntilQueued } from "./proxy.js";
import { applySettings } from "./settings.js";

test("a revoked key does not make the account's orders absent", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  const pairs = ["BTC-USD", "SOL-USD"];
  for (const pair of pairs) await venue.placeOrder(pair, "sell", "100", "1", { pair });
  const { public_key } = venue.runCommand("keygen qcx-local/gateway/api.key");
  for (const [option, pair] of [
    ["", pairs[0]],
    [" --shard 0", pairs[0]],
    [" --shard 1", pairs[1]],
  ]) {
    venue.runCommand(`api-key add ${public_key} --scopes read,trade -a ${SELLER}`);
    venue.runCommand(`api-key revoke ${public_key} -a ${SELLER}${option}`);
    const other = await venue.addGateway(context, applySettings({ key_file: "api.key" }));
    for (const target of ["orders", "balances", `orders?pair=${pair}`, `orders/client:${pair}`]) {
      assertIncludes(await other.sendRequest(SELLER, "GET", target), { httpStatus: 403 });
    }
    assertIncludes(await other.placeOrder(pair, "sell", "100", "1", { pair }), { httpStatus: 504 });
  }
});

test("an open order below a pruned one can be cancelled on a lagging gateway", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(
    context,
    venue,
    applySettings({ history_retention_s: 1 }),
  );
  await lagging.placeOrder("closed", "sell", "100", "1", { time_in_force: "ioc" });
  await waitUntil(
    async () => (await lagging.sendRequest(SELLER, "GET", "orders/0-5")).httpStatus === 410,
  );
  const stream = await lagging.openStream(SELLER);
  lagging.proxy.setState("stalled");
  venue.runCommand(`order sell 1 BTC-USD --price 100 --id 5 -a ${SELLER}`);
  const id = stream.sendCall("cancel_order", {}, "0-5");
  await waitUntilQueued(stream);
  lagging.proxy.setState("open");
  assertIncludes(await waitForAnswers(stream, [id]), [
    { result: { order: { status: "cancelled" } } },
  ]);
});

test("a queued order is not reported as absent", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  const client = new FixClient(lagging);
  await client.assertLogon("141=Y", "35=A");
  await lagging.sendRequest(SELLER, "GET", "orders");
  lagging.proxy.setState("stalled");
  let received = "";
  client.socket.on("data", (data) => (received += `${data}`.replaceAll("\x01", "|")));
  // The order waits behind a cancellation whose target is unknown.
  client.sendMessage("F", "11=cancel|41=absent|55=BTC-USD|54=2");
  client.sendMessage("D", "11=ask|55=BTC-USD|54=2|40=2|44=100|38=1");
  client.sendMessage("H", "11=ask|55=BTC-USD|54=2");
  await client.assertExchange("1", "112=queued", "35=0");
  lagging.proxy.setState("open");
  const [, status] = await waitUntil(() => received.match(/\|150=I\|.*?\b39=(\w)/));
  assert(["A", "0"].includes(status), received);
});

test("a queued order is not reported as absent after a restart", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 1 SOL -a ${SELLER}`);
  for (let index = 0; index < 32; index++) {
    await venue.gateway.sendSignal("SIGTERM");
    await venue.startGateway();
    const client = new FixClient(venue);
    let received = "";
    client.socket.on("data", (data) => (received += `${data}`.replaceAll("\x01", "|")));
    client.socket.cork();
    client.sendMessage("A", `141=Y|98=0|108=30|554=${client.token}`);
    client.sendMessage("D", `11=${index}|55=BTC-USD|54=2|40=2|44=100|38=1`);
    client.sendMessage("H", `11=${index}|790=${index}|55=BTC-USD|54=2`);
    client.socket.uncork();
    const findReport = () =>
      received.split("8=FIX").find((text) => text.includes(`|790=${index}|`));
    assert.match(await waitUntil(findReport), /\|39=[A0]\|/);
    client.socket.destroy();
  }
});

test("a target that the gateway has not read is checked like a known one", async (context) => {
  const venue = await Venue.start(context);
  const lagging = await addProxiedGateway(context, venue);
  const client = new FixClient(lagging);
  await client.assertLogon("141=Y", "35=A");
  lagging.proxy.setState("stalled");
  await venue.placeOrder("ask", "sell", "100", "1");
  client.sendMessage("F", "11=cancel|41=ask|37=0-1|55=BTC-USD|54=2");
  await client.assertExchange("1", "112=queued", "35=0");
  lagging.proxy.setState("open");
  await client.assertAnswers("35=9|39=0");

  await venue.placeOrder("bid", "buy", "100", "1");
  await lagging.sendRequest(SELLER, "GET", "orders");
  await client.assertExchange("G", "11=late|41=ask|55=BTC-USD|54=2|40=2|44=101|38=5", "35=9|102=0");
});

test("a timed-out change of a filled order is reported as pending", async (context) => {
  const direct = await Venue.start(context);
  await direct.placeOrder("ask", "sell", "100", "1");
  await direct.placeOrder("bid", "buy", "100", "1");
  const venue = await addProxiedGateway(
    context,
    direct,
    applySettings({ request_timeout_ms: 1000 }),
  );
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders")).orders);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  venue.proxy.setState("closed");
  const target = "41=ask|55=BTC-USD|54=2";
  await client.assertExchange("F", `11=cancel|${target}`, "150=6|39=2");
  await client.assertExchange("G", `11=replace|${target}|40=2|44=101|38=5`, "150=E|39=2");
});

/** What executes while an account's home shard stalls. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { PAIRS, placeAsk, stallShard, startVenue } from "./cells.js";
import { FixClient } from "./fix_client.js";
import { SELLER, TIMEOUT_MS, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { addProxiedGateway, waitForAnswers } from "./proxy.js";

function waitForCancellation(venue, id) {
  return waitUntil(
    async () =>
      (await venue.sendRequest(SELLER, "GET", `orders/client:${id}`)).status === "cancelled",
  );
}

/** Logs on, cancels in all pairs, and waits for a report or a BusinessMessageReject. */
function sendMassCancel(venue, id) {
  const client = new FixClient(venue);
  client.sendMessage("A", `141=Y|98=0|108=30|554=${client.token}`);
  client.sendMessage("q", `11=${id}|530=7`);
  let received = "";
  client.socket.on("data", (data) => (received += data));
  return waitUntil(() => /\D35=[jr]/.test(received));
}

test("a cancellation without an ID executes while the home shard stalls", async (context) => {
  const venue = await startVenue(context);
  await placeAsk(venue, "ask", 0);
  await stallShard(venue, 1, async () => {
    const blocked = placeAsk(venue, "blocked", 0);
    const cancellation = venue.sendRequest(SELLER, "DELETE", "orders/client:ask");
    assertIncludes(await Promise.race([blocked, cancellation]), { order: { status: "cancelled" } });
    await blocked;
  });
});

test("requests that wait for a stalled home shard delay no cancellation without a claim", async (context) => {
  const venue = await startVenue(context);
  for (const id of ["a", "b", "c"])
    await waitUntil(async () => (await placeAsk(venue, id, 0)).order);
  const [stream, client] = [await venue.openStream(SELLER), new FixClient(venue)];
  await client.assertLogon("141=Y", "35=A");
  await stallShard(venue, 1, async () => {
    const ids = [
      stream.sendCall("place_order", createOrder("blocked", "sell", "100", "1")),
      stream.sendCall("cancel_order", {}, "client:absent"),
      stream.sendCall("cancel_order", { client_order_id: "cancel-a" }, "client:a"),
      stream.sendCall("cancel_order", {}, "client:a"),
    ];
    assertIncludes(await waitForAnswers(stream, ids), [
      ...Array(3).fill({ error: { code: "not_executed" } }),
      { result: { order: { status: "cancelled" } } },
    ]);
    client.sendMessage("F", "11=cancel-b|41=b|55=BTC-USD|54=2");
    client.sendMessage("q", "11=all|530=7");
    for (const id of ["b", "c"]) await waitForCancellation(venue, id);
  });
  const other = await venue.addGateway(context);
  assertIncludes(await other.sendRequest(SELLER, "GET", "orders"), { orders: [] });
});

test("a cancellation whose target waits for a claim delays no later one", async (context) => {
  const direct = await startVenue(context);
  const venue = await direct.addGateway(context, (config) =>
    config.replace("= 10000", `= ${2 * TIMEOUT_MS}`),
  );
  await placeAsk(venue, "ask", 0);
  const [stream, client] = [await venue.openStream(SELLER), new FixClient(venue)];
  await client.assertLogon("141=Y", "35=A");
  await stallShard(direct, 1, async () => {
    client.sendMessage("D", "11=blocked|55=BTC-USD|54=2|40=2|44=100|38=1");
    await client.assertExchange("1", "112=queued", "35=0");
    const ids = ["blocked", "ask"].map((id) => stream.sendCall("cancel_order", {}, `client:${id}`));
    assertIncludes(await waitForAnswers(stream, ids), [
      { error: { code: "not_executed" } },
      { result: { order: { status: "cancelled" } } },
    ]);
  });
});

test("a cancellation with a used ID does not execute while the home shard stalls", async (context) => {
  const venue = await startVenue(context);
  const standby = await venue.addGateway(context);
  await waitUntil(async () => (await placeAsk(standby, "ask", 0)).order);
  // The standby must not read the home shard's record of the ID "used".
  await standby.gateway.sendSignal("SIGTERM");
  await waitUntil(async () => (await placeAsk(venue, "used", 1)).order);
  const cancelOrder = () =>
    standby.sendRequest(SELLER, "DELETE", "orders/client:ask?client_order_id=used");
  await stallShard(venue, 1, async () => {
    await standby.startGateway();
    assertIncludes(await cancelOrder(), { error: { code: "not_executed" } });
  });
  await waitUntil(async () => (await cancelOrder()).httpStatus === 409);
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:ask"), { status: "open" });
});

test("a refused cancellation stays refused while the home shard stalls", async (context) => {
  const venue = await startVenue(context);
  const standby = await venue.addGateway(context);
  await waitUntil(async () => (await placeAsk(standby, "first", 0)).order);
  await standby.gateway.sendSignal("SIGTERM");
  const assertAnswer = async (target, expectedAnswer) => {
    const client = new FixClient(target);
    await client.assertLogon("141=Y", "35=A");
    await client.assertExchange("F", "11=cancel|41=ask|55=BTC-USD|54=2", expectedAnswer);
    return client;
  };
  const client = await assertAnswer(venue, "35=9");
  await waitUntil(async () => (await placeAsk(venue, "ask", 0)).order);
  let standbyClient;
  await stallShard(venue, 1, async () => {
    await standby.startGateway();
    await standby.sendRequest(SELLER, "GET", `orders?pair=${PAIRS[0]}`);
    // Without the home shard, the standby cannot tell whether another request has used the ID.
    standbyClient = await assertAnswer(standby, "150=6");
  });
  await standbyClient.assertAnswers("35=9");
  await client.assertExchange("q", "11=cancel|530=7", "35=r|531=0");
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:ask"), { status: "open" });
});

test("a mass cancel with a refused ID executes nothing while the home shard stalls", async (context) => {
  const venue = await startVenue(context);
  const standby = await venue.addGateway(context, (config) => config.replace("= 10000", "= 4000"));
  await waitUntil(async () => (await placeAsk(standby, "first", 0)).order);
  await standby.gateway.sendSignal("SIGTERM");
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("F", "11=all|41=absent|55=BTC-USD|54=2", "35=9");
  await waitUntil(async () => (await placeAsk(venue, "ask", 0)).order);
  await stallShard(venue, 1, async () => {
    await standby.startGateway();
    await sendMassCancel(standby, "all");
  });
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:ask"), { status: "open" });
});

test("a standby that is cut off from the home shard cancels only in pairs whose claims it has read", async (context) => {
  const venue = await startVenue(context);
  venue.runCommand(`deposit 1000 ETH --pair ETH-USD -a ${SELLER}`);
  const standby = await addProxiedGateway(context, venue, undefined, [4, 5, 6, 7]);
  await waitUntil(async () => (await placeAsk(standby, "own", 0)).order);
  await waitUntil(
    async () =>
      (await standby.placeOrder("other-pair", "sell", "100", "1", { pair: "ETH-USD" })).order,
  );
  standby.proxy.setState("closed");
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("F", "11=all|41=absent|55=BTC-USD|54=2", "35=9");
  await waitUntil(async () => (await placeAsk(venue, "newer", 0)).order);
  const standbyClient = new FixClient(standby);
  await standbyClient.assertLogon("141=Y", "35=A");
  const cancelAllPairs = async (id) => {
    const [answer] = await standbyClient.assertExchange("q", `11=${id}|530=7`, "35=j|380=4");
    return answer[58];
  };
  const assertStatus = async (id, status) =>
    assertIncludes(await venue.sendRequest(SELLER, "GET", `orders/client:${id}`), { status });
  assert.match(await cancelAllPairs("new"), /^orders may remain in BTC-USD, SOL-USD; /);
  await assertStatus("other-pair", "cancelled");
  await cancelAllPairs("all");
  for (const id of ["own", "newer"]) await assertStatus(id, "open");
  // The omitted pair's orders can be cancelled without an ID.
  await standby.sendRequest(SELLER, "DELETE", "orders/client:own");
  await assertStatus("own", "cancelled");
  await assertStatus("newer", "open");
});

test("a restarted gateway cancels in all pairs while the home shard stalls", async (context) => {
  const venue = await startVenue(context);
  await waitUntil(async () => (await placeAsk(venue, "ask", 0)).order);
  await stallShard(venue, 1, async () => {
    await venue.gateway.sendSignal("SIGTERM");
    await venue.startGateway();
    await sendMassCancel(venue, "all");
    assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:ask"), {
      status: "cancelled",
    });
  });
});

test(
  "known issue: a mass cancel with a used ID cancels nothing while the home shard stalls",
  { todo: true },
  async (context) => {
    const venue = await startVenue(context);
    const standby = await venue.addGateway(context);
    await waitUntil(async () => (await placeAsk(standby, "ask", 0)).order);
    await standby.gateway.sendSignal("SIGTERM");
    await waitUntil(async () => (await placeAsk(venue, "used", 1)).order);
    await stallShard(venue, 1, async () => {
      await standby.startGateway();
      await sendMassCancel(standby, "used");
    });
    assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:ask"), { status: "open" });
  },
);

test("a repeated mass cancel whose end has stalled delays no later one", async (context) => {
  // The account is not registered in shard 2, so that part never has an outcome.
  const rows = ["BTC", "SOL", "ETH"].map((base, shard) => `${base}-USD,${base},USD,1,1,${shard}`);
  const markets = ["pair,base,quote,tick_size,lot_size,shard", ...rows].join("\n");
  const direct = await startVenue(context, markets);
  const venue = await addProxiedGateway(
    context,
    direct,
    (config) => config.replace("= 10000", `= ${2 * TIMEOUT_MS}`),
    [4, 5, 6, 7],
  );
  await placeAsk(venue, "ask", 0);
  const client = new FixClient(venue);
  await client.assertExchange("A", `141=Y|98=0|108=300|554=${client.token}`, "35=A");
  venue.proxy.setState("stalled");
  client.sendMessage("q", "11=first-mass-cancel|530=7");
  client.sendMessage("D", "11=later|55=BTC-USD|54=2|40=2|44=100|38=1");
  const headers = { Authorization: `Bearer ${client.token}` };
  // First the parts are pending, then no call during a read of the feeds, and then the last event.
  for (const count of ["[1-9]", "0", "1"])
    await venue.proxy.alternateUntil(async () => {
      const response = await fetch(`http://${venue.addresses.http_address}/metrics`, { headers });
      return RegExp(`^qcx_gateway_pending_requests ${count}$`, "m").test(await response.text());
    });
  assertIncludes(await direct.sendRequest(SELLER, "GET", "orders/client:later"), {
    status: "open",
  });
  client.sendMessage("q", "11=first-mass-cancel|530=7");
  client.sendMessage("q", "11=second|530=7");
  await waitForCancellation(direct, "later");
});

test(
  "known issue: a stalled home shard delays no order of another shard",
  { todo: true },
  async (context) => {
    const venue = await startVenue(context);
    await placeAsk(venue, "first", 0);
    await stallShard(venue, 1, async () =>
      assertIncludes(await placeAsk(venue, "second", 0), { httpStatus: 200 }),
    );
  },
);

test("a mass cancel names each pair that it omits while the home shard stalls", async (context) => {
  const venue = await startVenue(context);
  venue.runCommand(`deposit 1000 ETH --pair ETH-USD -a ${SELLER}`);
  for (const pair of ["BTC-USD", "ETH-USD"])
    venue.runCommand(`order sell 1 ${pair} --price 500 -a ${SELLER}`);
  await waitUntil(async () => (await placeAsk(venue, "ask", 0)).order);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await stallShard(venue, 1, async () => {
    const [answer] = await client.assertExchange("q", "11=all|530=7", "35=j|380=4");
    assert.match(answer[58], /^orders may remain in BTC-USD, ETH-USD, SOL-USD; /);
  });
});

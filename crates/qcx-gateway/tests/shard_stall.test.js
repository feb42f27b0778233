/** A stalled shard delays no request that names another shard. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { PAIRS, placeAsk, stallShard, startCluster, startVenue } from "./cells.js";
import { FixClient } from "./fix_client.js";
import {
  FREE_PORTS,
  SELLER,
  TIMEOUT_MS,
  Venue,
  assertIncludes,
  createOrder,
  waitUntil,
} from "./harness.js";
import { testKnownIssue } from "./known_issues.js";
import { addProxiedGateway, waitForAnswers } from "./proxy.js";
import { applySettings } from "./settings.js";

/** A request that waited for the stalled shard would fail its test instead of timing out. */
const LONG_TIMEOUT = applySettings({ request_timeout_ms: 2 * TIMEOUT_MS });

function getStatus(venue, id, shard) {
  const target = `orders/client:${id}?pair=${PAIRS[shard]}`;
  return venue.sendRequest(SELLER, "GET", target).then(({ status }) => status);
}

async function logOn(venue) {
  const client = new FixClient(venue);
  await client.assertExchange("A", `141=Y|98=0|108=300|554=${client.token}`, "35=A");
  return client;
}

test("a stalled shard delays no request of another shard, also on an empty disk", async (context) => {
  const direct = await startVenue(context);
  const running = await direct.addGateway(context, LONG_TIMEOUT);
  for (const shard of [0, 1])
    await stallShard(direct, 1 - shard, async () => {
      const pair = PAIRS[shard];
      for (const [index, venue] of [running, await direct.addGateway(context)].entries()) {
        const [stream, prefix] = [await venue.openStream(SELLER), `${shard}-${index}`];
        const change = (method, id, target, terms = {}) =>
          stream.sendCall(
            method,
            { client_order_id: `${prefix}-${id}`, pair, ...terms },
            `client:${prefix}-${target}`,
          );
        const ids = [
          stream.sendCall("place_order", createOrder(`${prefix}-a`, "sell", "100", "3", { pair })),
          change("cancel_order", "b", "absent"),
          change("reduce_order", "c", "a", { quantity: "1" }),
          change("replace_order", "d", "a", { price: "101", quantity: "1" }),
          change("cancel_order", "e", "d"),
        ];
        assertIncludes(await waitForAnswers(stream, ids), [
          { result: { order: { status: "open" } } },
          { error: { code: "unknown_order" } },
          { result: { order: { open_quantity: "2" } } },
          { result: { order: { price: "101" } } },
          { result: { order: { status: "cancelled" } } },
        ]);
        const absent = await venue.sendRequest(SELLER, "GET", `orders/client:absent?pair=${pair}`);
        assertIncludes(absent, { error: { code: "unknown_order" } });

        const client = await logOn(venue);
        const fields = `55=${pair}|54=2`;
        await client.assertExchange("D", `11=${prefix}-f|${fields}|40=2|44=100|38=1`, "150=0");
        await client.assertExchange("F", `11=${prefix}-g|41=absent|${fields}`, "35=9|102=1");
        await client.assertExchange("F", `11=${prefix}-h|41=${prefix}-f|${fields}`, "150=4");
        await client.assertExchange("5", "58=done", "35=5");
        await client.waitUntilClosed();
      }
    });
});

test("a target without a pair is never reported as absent while a shard stalls", async (context) => {
  const venue = await startVenue(context);
  await waitUntil(async () => (await placeAsk(venue, "hidden", 1)).order);
  await waitUntil(async () => (await placeAsk(venue, "ask", 0)).order);
  await stallShard(venue, 1, async () => {
    const standby = await venue.addGateway(context, applySettings({ request_timeout_ms: 6000 }));
    await waitUntil(async () => (await getStatus(standby, "ask", 0)) === "open");
    const stream = await standby.openStream(SELLER);
    const ids = [
      stream.sendCall("cancel_order", {}, "client:hidden"),
      stream.sendCall("cancel_order", { client_order_id: "cancel-hidden" }, "client:hidden"),
      stream.sendCall("cancel_order", { client_order_id: "cancel-ask" }, "client:ask"),
    ];
    assertIncludes(await waitForAnswers(stream, ids), [
      { error: { code: "not_executed" } },
      { error: { code: "unknown" } },
      { result: { order: { status: "cancelled" } } },
    ]);
    assertIncludes(await standby.sendRequest(SELLER, "GET", "orders/client:hidden"), {
      error: { code: "unavailable" },
    });
  });
  assert.equal(await getStatus(venue, "hidden", 1), "open");
});

test("a request with an ID that its shard has used executes nothing during a stall", async (context) => {
  const venue = await startVenue(context);
  const standby = await venue.addGateway(context);
  await waitUntil(async () => (await placeAsk(standby, "ask", 0)).order);
  // The standby's cache must lack the ID "used".
  await standby.gateway.sendSignal("SIGTERM");
  await waitUntil(async () => (await placeAsk(venue, "used", 0)).order);
  await stallShard(venue, 1, async () => {
    await standby.startGateway();
    const target = "orders/client:ask?client_order_id=used";
    assertIncludes(await standby.sendRequest(SELLER, "DELETE", target), { httpStatus: 409 });
    await (await logOn(standby)).assertExchange("q", "11=used|530=7", "35=j|380=4");
  });
  for (const id of ["ask", "used"]) assert.equal(await getStatus(venue, id, 0), "open");
});

test("a mass cancel empties the other shards during a stall, and no later order", async (context) => {
  const venue = await startVenue(context);
  venue.runCommand(`deposit 1000 ETH --pair ETH-USD -a ${SELLER}`);
  venue.runCommand(`order sell 1 ETH-USD --price 500 -a ${SELLER}`);
  for (const shard of [0, 1])
    await waitUntil(async () => (await placeAsk(venue, `ask-${shard}`, shard)).order);
  const listOrders = async (pair) =>
    (await venue.sendRequest(SELLER, "GET", `orders?pair=${pair}`)).orders;
  await stallShard(venue, 1, async () => {
    const standby = await venue.addGateway(context, applySettings({ request_timeout_ms: 6000 }));
    for (const target of [standby, venue]) {
      const client = await logOn(target);
      const [answer] = await client.assertExchange("q", "11=all|530=7", "35=j|380=4");
      assert.match(answer[58], /^orders may remain in SOL-USD; /);
      assert.deepEqual(await listOrders("ETH-USD"), []);
      assertIncludes(await placeAsk(venue, "later", 0), { httpStatus: 200 });
      client.socket.destroy();
    }
    await standby.gateway.sendSignal("SIGKILL");
  });
  const client = await logOn(await venue.addGateway(context, LONG_TIMEOUT));
  await client.assertExchange("q", "11=all|530=7", "35=r|531=7|533=3");
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders"), {
    orders: [{ client_order_id: "later" }],
  });
});

test("a repeated mass cancel that waits for a stalled shard delays no later one", async (context) => {
  const direct = await startVenue(context);
  const venue = await addProxiedGateway(context, direct, LONG_TIMEOUT, [4, 5, 6, 7]);
  await placeAsk(venue, "ask", 0);
  const client = await logOn(venue);
  venue.proxy.setState("stalled");
  client.sendMessage("q", "11=first|530=7");
  await client.assertExchange("D", "11=later|55=BTC-USD|54=2|40=2|44=100|38=1", "150=0");
  assert.equal(await getStatus(direct, "ask", 0), "cancelled");
  client.sendMessage("q", "11=first|530=7");
  await client.assertExchange("q", "11=second|530=7", "11=later|150=4");
});

/** Returns a venue on which the mass cancel "all" has ended, and the account is only in shard 0. */
async function endMassCancel(context) {
  const venue = startCluster(context);
  venue.runCommand(`deposit 10 BTC -a ${SELLER}`);
  venue.runCommand(`gateway init -a ${SELLER} ${FREE_PORTS}`);
  await venue.startGateway();
  const client = await logOn(venue);
  await client.assertExchange("q", "11=all|530=7", "35=r|531=7|533=0");
  return { venue, client };
}

test("a repeated mass cancel spares a shard that the account joined since", async (context) => {
  const { venue, client } = await endMassCancel(context);
  const stream = await venue.openStream(SELLER);
  await stream.callMethod("subscribe", { channel: "account" });
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  const isEndCopy = ({ kind, request, funds }) => kind === "other" && request && !funds;
  await waitUntil(() =>
    stream.listMessages("account").some((it) => it.shard === 1 && it.reports.some(isEndCopy)),
  );
  await waitUntil(async () => (await placeAsk(venue, "later", 1)).order);
  await stallShard(venue, 0, async () => {
    const other = await venue.addGateway(context);
    await waitUntil(async () => (await getStatus(other, "later", 1)) === "open");
    for (const session of [client, await logOn(other)])
      for (const flag of ["", "97=Y|"])
        await session.assertExchange("q", `${flag}11=all|530=7`, "35=r|531=7|533=0");
    assert.equal(await getStatus(venue, "later", 1), "open");
  });
});

testKnownIssue(
  "an unflagged repetition of a mass cancel spares a shard that no gateway has seen",
  /^the repetition has cancelled the later order/,
  async (context) => {
    const { venue } = await endMassCancel(context);
    await venue.gateway.sendSignal("SIGKILL");
    venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
    await stallShard(venue, 0, async () => {
      const settings = applySettings({ request_timeout_ms: TIMEOUT_MS / 2 });
      const other = await venue.addGateway(context, settings);
      await waitUntil(async () => (await placeAsk(other, "later", 1)).order);
      const client = await logOn(other);
      await client.assertExchange("q", "97=Y|11=all|530=7", "35=j|380=4");
      assert.equal(await getStatus(other, "later", 1), "open");
      const messages = client.recordMessages();
      client.sendMessage("q", "11=all|530=7");
      const finalStatus = await waitUntil(async () => {
        const isAnswered = messages.some((fields) => ["r", "j"].includes(fields[35]));
        const status = await getStatus(other, "later", 1);
        return (isAnswered || status === "cancelled") && status;
      });
      assert.equal(finalStatus, "open", "the repetition has cancelled the later order");
    });
  },
);

test("a mass cancel is answered within its timeout if two shards stall in turn", async (context) => {
  const [direct, timeoutMs] = [await startVenue(context), 12_000];
  const settings = applySettings({ request_timeout_ms: timeoutMs });
  const venue = await addProxiedGateway(context, direct, settings, [0, 1, 2, 3]);
  for (const shard of [0, 1])
    await waitUntil(async () => (await placeAsk(venue, `ask-${shard}`, shard)).order);
  const client = await logOn(venue);
  venue.proxy.setState("stalled");
  const startTime = performance.now();
  client.sendMessage("q", "11=all|530=7");
  await waitUntil(async () => (await getStatus(venue, "ask-1", 1)) === "cancelled");
  // The last part executes late, and only then does the gateway read shard 1 again.
  await stallShard(direct, 1, async () => {
    await sleep(startTime + 8000 - performance.now());
    venue.proxy.setState("open");
    await client.assertAnswers("35=j|380=4");
    const elapsedMs = performance.now() - startTime;
    assert(elapsedMs < timeoutMs + 7000, `the first answer took ${elapsedMs} ms`);
  });
  await client.assertAnswers("35=r|531=7|533=2");
});

test("a WebSocket's calls for a stalled shard delay no cancellation in another", async (context) => {
  const venue = await startVenue(context);
  await waitUntil(async () => (await placeAsk(venue, "ask", 1)).order);
  const stream = await venue.openStream(SELLER);
  await stallShard(venue, 0, async () => {
    // This exceeds the 8,192 unanswered calls at which a connection is not read.
    for (let index = 0; index < 8300; index++)
      stream.sendCall("place_order", createOrder(`${index}`, "sell", "100", "0.001"));
    await stream.callMethod("cancel_order", { pair: "SOL-USD" }, "client:ask");
    assertIncludes(stream.messages, [{ result: { order: { status: "cancelled" } } }]);
  });
});

test("cancellations without a pair for a stalled shard block no WebSocket", async (context) => {
  const venue = await startVenue(context);
  await venue.gateway.sendSignal("SIGTERM");
  const other = await venue.addGateway(context, LONG_TIMEOUT);
  for (const shard of [0, 1])
    await waitUntil(async () => (await placeAsk(other, `ask-${shard}`, shard)).order);
  const stream = await other.openStream(SELLER);
  await stallShard(venue, 0, async () => {
    // Each kind of target exceeds the 8,192 unanswered calls at which a connection is not read.
    for (const target of ["client:ask-0", "client:absent"])
      for (let index = 0; index < 8300; index++)
        stream.sendCall("cancel_order", { client_order_id: `${target}-${index}` }, target);
    assertIncludes(await stream.callMethod("cancel_order", {}, "client:ask-1"), {
      result: { order: { status: "cancelled" } },
    });
  });
});

test("the list of tickers does not wait for a shard that has just stalled", async (context) => {
  const venue = await Venue.start(context, undefined, undefined, "--cells 2");
  const readTickers = () => venue.sendRequest(SELLER, "GET", "tickers");
  await waitUntil(async () => (await readTickers()).unavailable_shards.length === 0);
  await stallShard(venue, 1, async () => {
    const startTime = performance.now();
    assertIncludes(await readTickers(), { unavailable_shards: [1] });
    assert(performance.now() - startTime < TIMEOUT_MS / 2);
  });
});

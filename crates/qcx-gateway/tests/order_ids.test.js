/** A client order ID executes once for each account and shard. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { PAIRS, listRecords, placeAsk } from "./cells.js";
import { SELLER, TIMEOUT_MS, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { addProxiedGateway, waitForAnswers, waitUntilQueued } from "./proxy.js";
import { addApiKey, addGatewayWithKey, applySettings } from "./settings.js";

async function startVenue(context) {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 100 SOL -a ${SELLER}`);
  return venue;
}

/** Executes an order with `id` in both shards, through gateways that cannot know of each other. */
async function placeInBothShards(context, venue, id) {
  const answers = [];
  for (const shard of [0, 1]) {
    const scopes = [null, null].with(shard, "read,trade");
    answers.push(
      await placeAsk(await addGatewayWithKey(context, venue, SELLER, scopes), id, shard),
    );
  }
  return answers;
}

test("of two concurrent orders with one ID for one shard, one executes", async (context) => {
  const venue = await startVenue(context);
  const venues = [venue, await venue.addGateway(context)];
  for (let index = 0; index < 20; index++) {
    const options = { pair: PAIRS[index % 2] };
    const sendOrders = (targets) =>
      Promise.all(
        targets.map((target, offset) =>
          target.placeOrder(`${index}`, "sell", `${100 + offset}`, "1", options),
        ),
      );
    const answers = await sendOrders(venues);
    assert.deepEqual(answers.map(({ httpStatus }) => httpStatus).sort(), [200, 409]);
    assertIncludes(
      await sendOrders(venues.toReversed()),
      answers.map(({ httpStatus, receipt_id }) => ({ httpStatus, receipt_id })),
    );
  }
  assert.equal((await venue.sendRequest(SELLER, "GET", "orders")).orders.length, 20);
});

test("an ID that two shards have executed keeps both outcomes", async (context) => {
  const venue = await startVenue(context);
  const answers = await placeInBothShards(context, venue, "ask");
  assertIncludes(answers, [{ duplicate: false }, { duplicate: false }]);
  const other = await venue.addGateway(context, applySettings({ request_timeout_ms: 8000 }));
  for (const [shard, { order, receipt_id }] of answers.entries()) {
    assertIncludes(await placeAsk(other, "ask", shard), { duplicate: true, receipt_id });
    const target = `orders/client:ask?pair=${PAIRS[shard]}`;
    assertIncludes(await other.sendRequest(SELLER, "GET", target), order);
  }
  for (const [method, query] of [
    ["GET", ""],
    ["DELETE", ""],
    ["DELETE", "?client_order_id=cancel"],
  ])
    assertIncludes(await other.sendRequest(SELLER, method, `orders/client:ask${query}`), {
      httpStatus: 409,
    });
  const cancelAsk = (shard) =>
    other.sendRequest(
      SELLER,
      "DELETE",
      `orders/client:ask?client_order_id=cancel&pair=${PAIRS[shard]}`,
    );
  assertIncludes(await cancelAsk(1), { order: { pair: PAIRS[1], status: "cancelled" } });
  assertIncludes(await cancelAsk(0), { httpStatus: 409 });
  assertIncludes(await other.sendRequest(SELLER, "GET", "orders"), {
    orders: [{ pair: PAIRS[0] }],
  });
});

test("a conflict with another shard's ID denies no attempt that executes", async (context) => {
  const venue = await startVenue(context);
  const key_file = addApiKey(venue, SELLER, [null, "read,trade"]);
  const informed = await addProxiedGateway(context, venue);
  const blind = await addProxiedGateway(context, venue, applySettings({ key_file }));
  for (const id of ["refused", "executed"])
    assertIncludes(await placeAsk(informed, id, 0), { duplicate: false });
  /** Queues an order for shard 1 at `stalled`, and lets `other` answer the same order first. */
  const placeAtBothGateways = async (id, stalled, other) => {
    const stream = await stalled.openStream(SELLER);
    stalled.proxy.setState("stalled");
    const order = createOrder(id, "sell", "100", "1", { pair: PAIRS[1] });
    const callId = stream.sendCall("place_order", order);
    await waitUntilQueued(stream);
    const answer = await placeAsk(other, id, 1);
    stalled.proxy.setState("open");
    return [answer, ...(await waitForAnswers(stream, [callId]))];
  };
  assertIncludes(await placeAtBothGateways("refused", blind, informed), [
    { error: { code: "client_order_id_conflict" } },
    { error: { code: "not_executed" } },
  ]);
  const [{ receipt_id }, repetition] = await placeAtBothGateways("executed", informed, blind);
  assertIncludes(repetition, { result: { duplicate: true, receipt_id } });
  assert.equal((await venue.sendRequest(SELLER, "GET", "orders")).orders.length, 3);
});

test("a change may state or omit the pair of its target, but not misstate it", async (context) => {
  const venue = await startVenue(context);
  const { order } = await placeAsk(venue, "ask", 0);
  const sendRequest = (method, target) => venue.sendRequest(SELLER, method, `orders/${target}`);
  for (const method of ["GET", "DELETE"])
    for (const [target, code] of [
      ["client:ask?pair=ETH-USD", "invalid_request"],
      [`${order.order_id}?pair=SOL-USD`, "invalid_request"],
      ["client:ask?pair=SOL-USD", "unknown_order"],
      ["client:ask?pair=X", "unknown_pair"],
    ])
      assertIncludes(await sendRequest(method, target), { error: { code } });
  const { receipt_id } = await sendRequest("DELETE", "client:ask?client_order_id=c&pair=btc-usd");
  assertIncludes(await sendRequest("DELETE", "client:ask?client_order_id=c"), {
    duplicate: true,
    receipt_id,
  });
});

test("a read_only client gets the outcome of an executed request", async (context) => {
  const venue = await Venue.start(context);
  const { receipt_id } = await placeAsk(venue, "ask", 0);
  const other = await venue.addGateway(context, (config) =>
    config.replace("read_only = false", "read_only = true"),
  );
  assertIncludes(await placeAsk(other, "ask", 0), { httpStatus: 200, duplicate: true, receipt_id });
  assertIncludes(await placeAsk(other, "new", 0), { httpStatus: 403 });
});

test("a client without the permission is denied no executed debit, and sends no event", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 USD --shard 1 -a ${SELLER}`);
  const permitted = await venue.addGateway(context, (config) =>
    config.replace("can_withdraw = false", "can_withdraw = true"),
  );
  const readOnly = await venue.addGateway(context, applySettings({ read_only: true }));
  for (const [denied, path, terms, createExpected] of [
    [
      venue,
      "withdrawals",
      { shard: 1, address: "a" },
      (receipt_id) => ({ duplicate: true, receipt_id }),
    ],
    [
      readOnly,
      "transfers",
      { source_shard: 1, destination_shard: 0 },
      (receipt_id) => ({ error: { code: "unknown", receipt_id } }),
    ],
  ]) {
    const sendDebit = (target, client_order_id) =>
      target.sendRequest(SELLER, "POST", path, {
        client_order_id,
        asset: "USD",
        amount: "1",
        ...terms,
      });
    const { receipt_id } = await sendDebit(permitted, path);
    const records = await listRecords(venue);
    assertIncludes(await sendDebit(denied, path), createExpected(receipt_id));
    assertIncludes(await sendDebit(denied, "new"), { httpStatus: 403 });
    assert.deepEqual(await listRecords(venue), records);
  }
});

test("a refusal binds no ID, and writes a fence only if it covers other attempts", async (context) => {
  const venue = await startVenue(context);
  const settings = { request_timeout_ms: 8000, max_requests_per_second: 1 };
  const readOnly = await venue.addGateway(context, applySettings({ read_only: true }));
  const stream = await (
    await venue.addGateway(context, applySettings(settings))
  ).openStream(SELLER);
  const records = await listRecords(venue);
  assertIncludes(await placeAsk(readOnly, "forbidden", 1), { httpStatus: 403 });
  const ids = [
    stream.sendCall("place_order", createOrder("invalid", "sell", "100.001", "1")),
    stream.sendCall("place_order", createOrder("overloaded", "sell", "100", "1")),
  ];
  assertIncludes(
    await waitForAnswers(stream, ids),
    ["invalid_request", "overloaded"].map((code) => ({ error: { code } })),
  );
  const laterRecords = await listRecords(venue);
  const fenceIndex = laterRecords.findIndex(({ tagged }) => tagged?.event_tag.id === "overloaded");
  assert.match(laterRecords.splice(fenceIndex, 1)[0].tagged.event_tag.metadata, /"shard":null/);
  assert.deepEqual(laterRecords, records);
  const answer = await stream.callMethod("cancel_order", { client_order_id: "absent" }, "client:a");
  assertIncludes(answer, { error: { code: "unknown_order", receipt_id: undefined } });
  for (const id of ["forbidden", "invalid", "overloaded", "absent"])
    assertIncludes(await placeAsk(venue, id, 0), { duplicate: false });
});

test("a read_only client has at most 1,024 waiting refusals", async (context) => {
  const venue = await addProxiedGateway(context, await Venue.start(context), (config) =>
    config.replace("read_only = false", "read_only = true").replace(TIMEOUT_MS, 2 * TIMEOUT_MS),
  );
  const stream = await venue.openStream(SELLER);
  venue.proxy.setState("stalled");
  const ids = Array.from({ length: 1025 }, (_, index) =>
    stream.sendCall("place_order", createOrder(`${index}`, "sell", "100", "1")),
  );
  assertIncludes(await waitForAnswers(stream, ids.slice(-1)), [{ error: { code: "unknown" } }]);
});

test("a standby gateway reads the feeds before its first request", async (context) => {
  const venue = await Venue.start(context);
  const headers = { Authorization: `Bearer ${venue.getToken(SELLER)}` };
  const response = await fetch(`http://${venue.addresses.http_address}/metrics`, { headers });
  assert.match(await response.text(), /^qcx_gateway_followed_accounts 2$/m);
  await (await venue.addGateway(context)).placeOrder("cached-id", "sell", "100", "1");
  const journal = fs.openSync(venue.getPath("gateway/data/cache/0.jnl"));
  context.after(() => fs.closeSync(journal));
  const bytes = Buffer.alloc(1 << 16);
  await waitUntil(
    () => fs.readSync(journal, bytes, { position: 0 }) && bytes.includes("cached-id"),
  );
});

test("a key that is limited to one shard denies nothing in another", async (context) => {
  const venue = await startVenue(context);
  await placeAsk(venue, "used", 0);
  const limited = await addGatewayWithKey(context, venue, SELLER, [null, "read,trade"]);
  assertIncludes(await placeAsk(limited, "new", 1), { httpStatus: 200 });
  assertIncludes(await placeAsk(limited, "used", 0), { httpStatus: 504 });
  for (const [method, query, httpStatus] of [
    ["GET", "", 403],
    ["DELETE", "", 403],
    ["DELETE", `?client_order_id=cancel&pair=${PAIRS[0]}`, 504],
  ])
    assertIncludes(await limited.sendRequest(SELLER, method, `orders/client:used${query}`), {
      httpStatus,
    });
});

test("an order has one tag and one event, in its own shard", async (context) => {
  const venue = await startVenue(context);
  const listNames = async () =>
    (await listRecords(venue)).flatMap(
      ({ tagged, executed }) => tagged?.event_tag.id ?? Object.keys(executed?.event.action ?? {}),
    );
  const earlierNames = await listNames();
  assertIncludes(await placeAsk(venue, "ask", 1), { httpStatus: 200 });
  assert.deepEqual(await listNames(), [...earlierNames, "ask", "place"]);
});

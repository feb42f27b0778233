import assert from "node:assert/strict";
import { test } from "node:test";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

const toLots = (quantity) => Math.round(quantity * 10_000);

test("a connection must authenticate, and survives bad calls", async (context) => {
  const venue = await Venue.start(context);
  const stream = await venue.openStream();
  const assertError = async (code, ...call) =>
    assertIncludes(await stream.callMethod(...call), { error: { code } });
  await assertError("unauthenticated", "subscribe", { channel: "account" });
  await assertError("unauthenticated", "place_order", createOrder("ask", "sell", "1", "1"));
  await assertError("unauthenticated", "authenticate", { token: "wrong" });
  await stream.callMethod("authenticate", { token: venue.getToken(SELLER) });
  stream.socket.send("[");
  await assertError("invalid_request", "buy");
  await assertError("invalid_request", "subscribe", { channel: "depth" });
  await assertError("invalid_request", "subscribe", { channel: "account", after: { 9: 0 } });
  await assertError("unknown_pair", "subscribe", { channel: "depth", pair: "X" });
  stream.sendCall("place_order", createOrder("ask", "sell", "100", "3"));
  stream.sendCall("reduce_order", { client_order_id: "reduce", quantity: "1" }, "client:ask");
  stream.sendCall(
    "replace_order",
    { client_order_id: "new", price: "9", quantity: "1" },
    "client:ask",
  );
  assertIncludes(await stream.callMethod("cancel_order", undefined, "client:new"), {
    result: { order: { price: "9", status: "cancelled" } },
  });
});

test("every market channel reproduces the book", async (context) => {
  const venue = await Venue.start(context);
  const [observer, seller, buyer] = await Promise.all(
    [SELLER, SELLER, BUYER].map((account) => venue.openStream(account)),
  );
  const subscribe = (channel) => observer.callMethod("subscribe", { channel, pair: "btc-usd" });
  await subscribe("trades");
  await waitUntil(() => observer.listMessages("trades").length);
  for (let index = 0; index < 400; index++) {
    seller.sendCall(
      "place_order",
      createOrder(`${index}`, "sell", `${100 + ((index * 7) % 23)}`, "0.03"),
    );
    buyer.sendCall(
      "place_order",
      createOrder(`${index}`, "buy", `${85 + ((index * 5) % 19)}`, "0.02"),
    );
    if (index % 10 === 9) await seller.callMethod("cancel_order", {}, `client:${index - 5}`);
    if (index === 100) ["depth", "orders", "bbo"].forEach(subscribe);
  }
  await buyer.callMethod("place_order", createOrder("last", "buy", "200", "0.01"));
  const book = await venue.sendRequest(SELLER, "GET", "markets/BTC-USD/book");
  for (const channel of ["trades", "depth", "orders", "bbo"]) {
    await waitUntil(() => observer.listMessages(channel).at(-1)?.sequence === book.sequence);
    const messages = observer.listMessages(channel);
    const updates = messages
      .slice(0, -1)
      .map(({ sequence }) => ({ type: "update", previous_sequence: sequence }));
    assertIncludes(messages, [{ type: "snapshot" }, ...updates]);
  }

  assertIncludes(observer.listMessages("bbo").at(-1), { bid: book.bids[0], ask: book.asks[0] });
  const [snapshot, ...updates] = observer.listMessages("orders");
  for (const [side, name, account] of [
    ["buy", "bids", BUYER],
    ["sell", "asks", SELLER],
  ]) {
    const levels = new Map(observer.listMessages("depth").flatMap((message) => message[name]));
    const changes = updates
      .flatMap((update) => update.changes)
      .filter((change) => change.side === side);
    const deltas = changes.map(({ kind, price, quantity }) => [
      price,
      kind === "added" ? quantity : -quantity,
    ]);
    const orders = venue.runCommand(`orders -a ${account}`).open_orders;
    const expected = sumLevels(orders.map((order) => [order.price, order.open_quantity]));
    assert.deepEqual(sumLevels(book[name]), expected);
    assert.deepEqual(sumLevels(levels), expected);
    assert.deepEqual(sumLevels([...snapshot[name], ...deltas]), expected);
  }
  const trades = observer.listMessages("trades").flatMap((message) => message.trades);
  const { balances } = await venue.sendRequest(BUYER, "GET", "balances");
  assert.equal(
    trades.reduce((sum, trade) => sum + toLots(trade.quantity), 0),
    toLots(balances[1].available),
  );
});

function sumLevels(entries) {
  const totals = new Map();
  for (const [price, quantity] of entries)
    totals.set(Number(price), (totals.get(Number(price)) ?? 0) + toLots(quantity));
  return new Map([...totals].filter(([, lotCount]) => lotCount !== 0));
}

test("the account feed resumes across a gateway kill", async (context) => {
  const venue = await Venue.start(context);
  const first = await venue.openStream(SELLER);
  await first.callMethod("subscribe", { channel: "account", after: { 0: 0 } });
  const { receipt_id } = await venue.placeOrder("ask", "sell", "100", "2");
  const last = await waitUntil(() =>
    first.listMessages("account").find((update) => update.receipt_id === receipt_id),
  );
  await venue.gateway.sendSignal("SIGKILL");
  venue.runCommand(`order buy 0.5 BTC-USD --market -a ${BUYER}`);
  await venue.startGateway();
  const second = await venue.openStream(SELLER);
  await second.callMethod("subscribe", { channel: "account", after: { 0: last.feed_index } });
  await venue.placeOrder("bid", "buy", "100", "1.5");
  await waitUntil(() => second.listMessages("account").length === 2);
  const updates = [...first.listMessages("account"), ...second.listMessages("account")];
  assertIncludes(
    updates,
    updates.map((_, index) => ({ feed_index: index + 1 })),
  );
  assertIncludes(updates.flatMap((update) => update.reports).slice(2), [
    { kind: "accepted" },
    {
      fill: { quantity: "0.5", liquidity: "maker" },
      order: { client_order_id: "ask", status: "partially_filled" },
    },
    { fill: { quantity: "1.5" }, order: { status: "filled" } },
  ]);
  assert(
    (await venue.verifyReceipt(SELLER, updates.at(-1).receipt_id)).update.records[0].maker_fill,
  );
});

test("the account feed starts now, and includes a later registration", async (context) => {
  const venue = await Venue.start(context);
  const stream = await venue.openStream(BUYER);
  await stream.callMethod("subscribe", { channel: "account" });
  venue.runCommand(`deposit 1 USD --pair SOL-USD -a ${BUYER}`);
  const update = await waitUntil(() => stream.listMessages("account")[0]);
  assertIncludes(update, { shard: 1, feed_index: 1 });
});

test("a subscriber gets the first update of a shard that its account joins", async (context) => {
  const venue = await Venue.start(context);
  for (const account of [SELLER, BUYER]) {
    const stream = await venue.openStream(account);
    await stream.callMethod("subscribe", { channel: "account" });
    // The gateway has no connection when the second account is registered.
    if (account === BUYER) {
      venue.gateway.child.kill("SIGSTOP");
      await venue.killNodes(0, 1, 2, 3);
      venue.runCommand("cluster up");
    }
    venue.runCommand(`deposit 3 SOL -a ${account}`);
    venue.gateway.child.kill("SIGCONT");
    const listReports = () => stream.listMessages("account").flatMap(({ reports }) => reports);
    await waitUntil(() => listReports().some(({ funds }) => funds?.asset === "SOL"));
  }
});

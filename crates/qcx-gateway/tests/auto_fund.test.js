/** One registration, one grant and one deposit serve all shards. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { openConsole } from "./browser.js";
import { stallShard, startCluster } from "./cells.js";
import { FixClient } from "./fix_client.js";
import { BUYER, FREE_PORTS, SELLER, Venue, assertIncludes, createOrder } from "./harness.js";
import { waitForAnswers } from "./proxy.js";

const PAIR = "SOL-USD";
const THREE_SHARD_MARKETS = [
  "pair,base,quote,tick_size,lot_size,shard",
  ...["BTC", "SOL", "ETH"].map((base, shard) => `${base}-USD,${base},USD,1,1,${shard}`),
].join("\n");

const createBid = (id, options) =>
  createOrder(id, "buy", "100", "1", { pair: PAIR, auto_fund: true, ...options });

test("a trading key funds orders in a shard that its account has not used", async (context) => {
  const venue = await Venue.start(context);
  const apiKey = venue.runCommand("keygen qcx-local/gateway/api.key").public_key;
  venue.runCommand(`api-key add ${apiKey} --scopes read,trade -a ${BUYER}`);
  const useApiKey = (config) => config.replace(`account-${BUYER}.key`, "api.key");
  const first = await venue.addGateway(context, useApiKey);
  const second = await venue.addGateway(context, useApiKey);
  const sendBid = (gateway, ...terms) =>
    gateway.sendRequest(BUYER, "POST", "orders", createBid(...terms));
  const assertReserved = async (reserved) =>
    assertIncludes(await first.sendRequest(BUYER, "GET", "balances"), {
      balances: [{ shard: 0 }, { shard: 1, available: "0", reserved }],
      totals: [{ asset: "USD", reserved, in_transit: "0", total: "1000000" }],
    });

  await context.test("over REST, once for concurrent attempts on two gateways", async () => {
    for (const answer of await Promise.all([first, second].map((one) => sendBid(one, "rest"))))
      assertIncludes(answer, { order: { status: "open" } });
    assertIncludes(await sendBid(second, "rest", { auto_fund: false }), { duplicate: true });
    await assertReserved("100");
  });

  await context.test("and moves nothing for an order that it cannot pay", async () => {
    const rejection = { error: { reason: "insufficient_escrow" } };
    assertIncludes(await sendBid(first, "large", { quantity: "10000" }), rejection);
    assertIncludes(await sendBid(first, "plain", { auto_fund: false }), rejection);
    assertIncludes(await sendBid(first, "invalid", { auto_fund: "yes" }), { httpStatus: 400 });
    await assertReserved("100");
  });

  await context.test("over WebSocket, before its own cancellation", async () => {
    const stream = await first.openStream(BUYER);
    stream.sendCall("place_order", createBid("stream"));
    const cancellation = await stream.callMethod("cancel_order", { pair: PAIR }, "client:stream");
    assert.match(JSON.stringify(cancellation), /"status":"cancelled"/);
    stream.socket.close();
  });

  await context.test("over FIX", async () => {
    const client = new FixClient(first, BUYER);
    await client.assertLogon("141=Y", "35=A");
    const order = `11=fix|55=${PAIR}|54=1|40=2|44=100|38=3|7929=Y`;
    await client.assertExchange("D", order, "150=0");
    await assertReserved("400");
  });

  await context.test("from the command line", async () => {
    const options = `-a ${BUYER} --key qcx-local/gateway/api.key`;
    for (const is_resubmission of [false, true]) {
      const command = `order buy 1 ${PAIR} --price 100 --auto-fund --id 7 ${options}`;
      assertIncludes(venue.runCommand(command), { status: "open", is_resubmission });
    }
    await assertReserved("500");
    assertIncludes(venue.runCommand(`balance ${options}`), { totals: [{ total: "1000000" }] });
  });

  await context.test("and transfers, but does not withdraw", async () => {
    const funds = { client_order_id: "t", asset: "USD", amount: "5" };
    const transfer = { ...funds, source_shard: 0, destination_shard: 1 };
    assertIncludes(await first.sendRequest(BUYER, "POST", "transfers", transfer), {
      httpStatus: 200,
    });
    const withdrawal = { ...funds, client_order_id: "w", shard: 0, address: "x" };
    assertIncludes(await first.sendRequest(BUYER, "POST", "withdrawals", withdrawal), {
      httpStatus: 403,
    });
  });

  await context.test("until one revocation removes it from every shard", async () => {
    venue.runCommand(`api-key revoke ${apiKey} -a ${BUYER}`);
    assertIncludes(venue.runCommand(`api-key list -a ${BUYER}`), {
      keys: [0, 1].map((shard) => ({ shard, scopes: ["owner"] })),
    });
    const order = `order buy 1 ${PAIR} --price 100 --auto-fund -a ${BUYER}`;
    assert.throws(() => venue.runCommand(`${order} --key qcx-local/gateway/api.key`), {
      status: 1,
    });
  });
});

test("a burst of orders is funded in call order", async (context) => {
  const venue = await Venue.start(context);
  const stream = await venue.openStream(BUYER);
  // The deposit pays for one order, and the funds of a later one do not suffice for the first.
  const quantities = ["7000", ...Array(15).fill("6000")];
  const ids = quantities.map((quantity, index) =>
    stream.sendCall("place_order", createBid(`${index}`, { quantity })),
  );
  const answers = await waitForAnswers(stream, ids);
  stream.socket.close();
  assert.deepEqual(
    answers.map(({ result, error }) => result?.order.status ?? error.reason),
    ["open", ...Array(15).fill("insufficient_escrow")],
  );
});

test("orders with one ID in two shards are both funded", async (context) => {
  const venue = await Venue.start(context, undefined, THREE_SHARD_MARKETS);
  for (const is_resubmission of [false, true]) {
    for (const pair of ["SOL-USD", "ETH-USD"]) {
      const command = `order buy 1 ${pair} --price 100 --auto-fund --id 1 -a ${BUYER}`;
      assertIncludes(venue.runCommand(command), { status: "open", is_resubmission });
    }
  }
  assertIncludes(venue.runCommand(`balance -a ${BUYER}`), {
    balances: [{ available: "999800" }, { reserved: "100" }, { reserved: "100" }],
  });
});

test("a narrowed grant stays revoked in the shard that revoked it", async (context) => {
  const venue = await Venue.start(context);
  const apiKey = venue.runCommand("keygen api.key").public_key;
  venue.runCommand(`deposit 100 USD --shard 1 -a ${BUYER}`);
  venue.runCommand(`api-key add ${apiKey} --scopes read,trade -a ${BUYER}`);
  venue.runCommand(`api-key revoke ${apiKey} --shard 1 -a ${BUYER}`);
  venue.runCommand(`api-key add ${apiKey} --scopes trade --shard 0 -a ${BUYER}`);
  assertIncludes(venue.runCommand(`api-key list -a ${BUYER}`), {
    keys: [{ shard: 0 }, { shard: 0, scopes: ["trade"] }, { shard: 1, scopes: ["owner"] }],
  });
});

test("the console funds an order after a confirmation", async (context) => {
  const venue = await Venue.start(context);
  const { page, placeOrder, waitForText } = await openConsole(context, venue, undefined, BUYER);
  await page.selectOption("#pair", PAIR);
  await waitForText("#quantity-unit", "SOL");
  await page.check("#auto-fund");
  await placeOrder("Buy", "100", "1");
  await waitForText("#confirmation", "funds in your other shards");
  await page.getByRole("button", { name: "Confirm" }).click();
  await waitForText("#ticket-result", "Open: 0 of 1 traded");
});

test("a funded order with a conflicting ID moves nothing", async (context) => {
  // The refusal waits for `request_timeout_ms`.
  const venue = await Venue.start(context, (text) => text.replace("= 60000", "= 15000"));
  const sendOrder = (order) => venue.sendRequest(BUYER, "POST", "orders", order);
  assertIncludes(await sendOrder(createBid("entry")), { order: { status: "open" } });
  await sendOrder(createBid("used", { pair: "BTC-USD" }));
  assertIncludes(await sendOrder(createBid("used")), { httpStatus: 409 });
  const { balances } = await venue.sendRequest(BUYER, "GET", `balances?pair=${PAIR}`);
  assert.equal(balances[0].available, "0", "the refused order moved funds");
});

test("a stalled shard without funds delays no funded order", async (context) => {
  const venue = startCluster(context, THREE_SHARD_MARKETS, 3);
  venue.runCommand(`deposit 1000 USD --shard 0 -a ${BUYER}`);
  venue.runCommand(`gateway init -a ${BUYER} ${FREE_PORTS}`);
  await venue.startGateway();
  const sendBid = (id) => venue.sendRequest(BUYER, "POST", "orders", createBid(id));
  assertIncludes(await sendBid("entry"), { order: { status: "open" } });
  await stallShard(venue, 2, async () => {
    const start = performance.now();
    await sendBid("delayed");
    assert(performance.now() - start < 2000, "the order waited for the stalled shard");
  });
});

test("concurrent orders and their repetitions move exactly what they need", async (context) => {
  const venue = await Venue.start(context);
  const first = await venue.addGateway(context);
  const sendBid = (id, options) =>
    first.sendRequest(BUYER, "POST", "orders", createBid(id, options));
  const bids = Array.from({ length: 100 }, (_, index) => sendBid(`${index % 50}`));
  for (const answer of await Promise.all(bids)) assertIncludes(answer, { httpStatus: 200 });
  assertIncludes(await first.sendRequest(BUYER, "GET", `balances?pair=${PAIR}`), {
    balances: [{ available: "0", reserved: "5000" }],
  });
});

test("each market buy of a burst is priced behind the earlier ones", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  for (let index = 0; index < 10; index++)
    await venue.placeOrder(`${index}`, "sell", `${100 + 10 * index}`, "1", { pair: PAIR });
  const stream = await venue.openStream(BUYER);
  const ids = Array.from({ length: 10 }, (_, index) =>
    stream.sendCall("place_order", createBid(`${index}`, { type: "market", price: undefined })),
  );
  const answers = await waitForAnswers(stream, ids);
  stream.socket.close();
  assert.deepEqual(
    answers.map(({ result }) => result?.order.status),
    Array(10).fill("filled"),
  );
});

test("nothing moves to a shard in which the account is frozen", async (context) => {
  const venue = await Venue.start(context);
  await venue.sendRequest(BUYER, "POST", "orders", createBid("1"));
  venue.runCommand(`account freeze --shard 1 -a ${BUYER}`);
  // The freeze has cancelled the first order.
  const answer = await venue.sendRequest(BUYER, "POST", "orders", createBid("2", { price: "200" }));
  assertIncludes(answer, { error: { reason: "account_frozen" } });
  assertIncludes(await venue.sendRequest(BUYER, "GET", `balances?pair=${PAIR}`), {
    balances: [{ available: "100" }],
  });
});

test("bursts on two gateways keep their order and move exactly what they need", async (context) => {
  const venue = await Venue.start(context);
  const gateways = [venue, await venue.addGateway(context)];
  const sendBurst = async (gateway, name) => {
    const stream = await gateway.openStream(BUYER);
    const ids = Array.from({ length: 20 }, (_, index) => [
      stream.sendCall("place_order", createBid(`${name}-${index}`, { quantity: "2" })),
      stream.sendCall("place_order", createBid(`shared-${index}`)),
      stream.sendCall(
        "replace_order",
        { client_order_id: `${name}-${index}-new`, pair: PAIR, price: "200", quantity: "1" },
        `client:${name}-${index}`,
      ),
    ]);
    const answers = await waitForAnswers(stream, ids.flat());
    stream.socket.close();
    return answers;
  };
  const answers = (await Promise.all(gateways.map(sendBurst))).flat();
  assert.deepEqual(
    answers.filter(({ error }) => error),
    [],
  );
  assertIncludes(await venue.sendRequest(BUYER, "GET", `balances?pair=${PAIR}`), {
    balances: [{ available: "0", reserved: "10000" }],
  });
});

test("an order whose only source is stalled is not rejected", async (context) => {
  const venue = startCluster(context);
  venue.runCommand(`deposit 1000 USD --shard 0 -a ${BUYER}`);
  venue.runCommand(`gateway init -a ${BUYER} ${FREE_PORTS}`);
  await venue.startGateway();
  const sendBid = (id) => venue.sendRequest(BUYER, "POST", "orders", createBid(id));
  assertIncludes(await sendBid("entry"), { order: { status: "open" } });
  await stallShard(venue, 0, async () => {
    const { error } = await sendBid("stalled");
    assert.match(`${error.code}: ${error.message}`, /^not_executed: .*shard 0 does not answer/);
  });
  assertIncludes(await sendBid("stalled"), { order: { status: "open" } });
});

test("a cancellation passes a funded order and the replace of another order", async (context) => {
  const venue = startCluster(context);
  for (const deposit of ["1000 USD --shard 0", "10 SOL"])
    venue.runCommand(`deposit ${deposit} -a ${BUYER}`);
  venue.runCommand(`gateway init -a ${BUYER} ${FREE_PORTS}`);
  await venue.startGateway();
  const stream = await venue.openStream(BUYER);
  const placeAsk = (id) =>
    stream.callMethod("place_order", createOrder(id, "sell", "900", "1", { pair: PAIR }));
  const [replaced] = [await placeAsk("replaced"), await placeAsk("cancelled")];
  await stallShard(venue, 0, async () => {
    const terms = { client_order_id: "new", pair: PAIR, price: "901", quantity: "1" };
    stream.sendCall("place_order", createBid("funded"));
    const ids = [
      stream.sendCall("replace_order", terms, "client:replaced"),
      stream.sendCall("cancel_order", {}, replaced.result.order.order_id),
    ];
    const answer = await stream.callMethod("cancel_order", { pair: PAIR }, "client:cancelled");
    assertIncludes(answer, { result: { order: { status: "cancelled" } } });
    const earlier = stream.messages.slice(0, stream.messages.indexOf(answer));
    assert(!earlier.some(({ id }) => ids.includes(id)), "an earlier change has an answer");
  });
});

test("a key that may not move funds is refused, and uses up no ID", async (context) => {
  const venue = await Venue.start(context);
  const apiKey = venue.runCommand("keygen qcx-local/gateway/api.key").public_key;
  venue.runCommand(`deposit 1 USD --shard 1 -a ${BUYER}`);
  const addKey = `api-key add ${apiKey} --scopes read,trade -a ${BUYER}`;
  for (const shard of [0, 1]) venue.runCommand(`${addKey} --shard ${shard}`);
  const gateway = await venue.addGateway(context, (config) =>
    config.replace(`account-${BUYER}.key`, "api.key"),
  );
  const sendBid = () => gateway.sendRequest(BUYER, "POST", "orders", createBid("bid"));
  assertIncludes(await sendBid(), { httpStatus: 403 });
  venue.runCommand(addKey);
  assertIncludes(await sendBid(), { order: { status: "open" } });
});

/** A FIX refusal covers its attempt. It neither closes the ClOrdID nor reaches a later connection. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { FixClient, parseFields } from "./fix_client.js";
import { SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";
import { addGatewayWithKey, applySettings } from "./settings.js";

const formatAsk = (id, pair = "BTC-USD", price = "100") =>
  `11=${id}|55=${pair}|54=2|40=2|44=${price}|38=1`;
const setReadOnly = applySettings({ read_only: true });
const RETRANSMISSION_FLAGS = ["97=Y", "43=Y|122=20200101-00:00:00"];
/** The type and fields of each request about the order `ask`, and its refusal. */
const REQUESTS = [
  ["D", formatAsk("new"), "150=8|37=NONE"],
  ["F", "11=cancel|41=ask|55=BTC-USD|54=2", "35=9|434=1|39=0"],
  ["G", `41=ask|${formatAsk("replace")}`, "35=9|434=2|39=0"],
  ["q", "11=pair|530=1|55=BTC-USD", "35=r|531=0"],
  ["q", "11=all|530=7", "35=r|531=0"],
];
const formatReject = (type, fields) => `35=j|372=${type}|379=${fields.match(/11=(\w+)/)[1]}`;

async function logOn(venue) {
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  return client;
}

async function closeConnection(client) {
  client.socket.end();
  await client.waitUntilClosed();
}

/** Returns a venue with the order `ask`, and a further gateway that refuses all requests. */
async function startReadOnlyGateway(context) {
  const venue = await Venue.start(context);
  await venue.placeOrder("ask", "sell", "100", "1");
  const limited = await venue.addGateway(context, setReadOnly);
  await limited.sendRequest(SELLER, "GET", "orders");
  return { venue, limited };
}

test("a rejection for a pair, shard or price writes nothing, and a later attempt executes once", async (context) => {
  const venue = await Venue.start(context);
  const client = await logOn(venue);
  const cases = [
    ["unlisted", "SOL-ETH", "100", 1],
    ["unregistered", "SOL-USD", "100", 99],
    ["off-tick", "BTC-USD", "100.001", 99],
  ];
  const readIndex = async () =>
    (await venue.sendRequest(SELLER, "DELETE", "orders?pair=BTC-USD")).receipt_id.split("-")[1];
  const firstIndex = Number(await readIndex());
  for (const [id, pair, price, reason] of cases)
    await client.assertExchange("D", formatAsk(id, pair, price), `150=8|37=NONE|103=${reason}`);
  assert.equal(Number(await readIndex()), firstIndex + 1);

  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  venue.runCommand("admin list-pair SOL ETH --shard 1 --tick-size 0.01 --lot-size 0.01");
  venue.runCommand("admin set-tick-size BTC-USD 0.001");
  const other = await venue.addGateway(context);
  for (const [id, pair, price] of cases) {
    const { order } = await other.placeOrder(id, "sell", price, "1", { pair });
    await client.assertExchange("D", formatAsk(id, pair, price), `150=I|39=0|37=${order.order_id}`);
  }
});

test("every order of a burst is rejected, and executes once it is valid", async (context) => {
  const [venue, orderCount] = [await Venue.start(context), 10_000];
  const assertBurst = async (gateway, expectedAnswer) => {
    const client = await logOn(gateway);
    for (let index = 0; index < orderCount; index++)
      client.sendMessage("D", `11=${index}|55=BTC-USD|54=2|40=2|44=100.001|38=0.001`);
    await client.assertAnswers(...Array(orderCount).fill(expectedAnswer));
  };
  await assertBurst(venue, "150=8|37=NONE");
  venue.runCommand("admin set-tick-size BTC-USD 0.001");
  await assertBurst(await venue.addGateway(context), "150=0");
});

test("a gateway without a permission never denies an order that another one executes", async (context) => {
  const venue = await Venue.start(context);
  const gateways = {
    scope: await addGatewayWithKey(context, venue, SELLER, ["read"]),
    client: await venue.addGateway(context, setReadOnly),
  };
  for (const [id, gateway] of Object.entries(gateways)) {
    const client = await logOn(gateway);
    await client.assertExchange("D", formatAsk(id), "150=8|37=NONE");
    // The earlier attempt of a retransmission may still be unread at another gateway.
    await client.assertExchange("D", `97=Y|${formatAsk(id)}`, `35=j|45=3|379=${id}`);
    const { order } = await venue.placeOrder(id, "sell", "100", "1");
    for (const header of ["", "97=Y|"])
      await client.assertExchange("D", header + formatAsk(id), `150=I|39=0|37=${order.order_id}`);
  }
});

test("the refusal of a retransmission names only its message", async (context) => {
  const client = await logOn((await startReadOnlyGateway(context)).limited);
  for (const [type, fields, refusal] of REQUESTS) {
    for (const flag of RETRANSMISSION_FLAGS) {
      const expected = `${formatReject(type, fields)}|45=${client.nextSequence}|380=0`;
      await client.assertExchange(type, `${flag}|${fields}`, expected);
    }
    await client.assertExchange(type, `97=N|${fields}`, refusal);
  }
  // The ID of another request is not a refusal, because no attempt can change that answer.
  await client.assertExchange(
    "D",
    `97=Y|${formatAsk("ask", "BTC-USD", "101")}`,
    "150=8|103=6|39=0",
  );
});

test("a retransmission that expires must be repeated", async (context) => {
  const venue = await addProxiedGateway(
    context,
    await Venue.start(context),
    applySettings({ request_timeout_ms: 4000 }),
  );
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders")).orders);
  const client = await logOn(venue);
  venue.proxy.setState("closed");
  await client.assertExchange("D", `97=Y|${formatAsk("ask")}`, "150=A");
  venue.proxy.setState("open");
  await client.assertAnswers("35=j|45=2|372=D|379=ask|380=4");
  await client.assertExchange("D", `97=Y|${formatAsk("ask")}`, "150=0");
});

test("a refusal is resent only on its own connection", async (context) => {
  const { limited } = await startReadOnlyGateway(context);
  const first = await logOn(limited);
  for (const [type, fields, refusal] of REQUESTS) {
    const [{ 34: sequence }] = await first.assertExchange(type, fields, refusal);
    await first.assertExchange("2", `7=${sequence}|16=${sequence}`, `43=Y|${refusal}`);
  }
  await closeConnection(first);

  let nextSequence = first.nextSequence;
  /** Returns the application messages that precede the answer to a status request. */
  async function listMessages(logonFields, ...requests) {
    const client = new FixClient(limited);
    const messages = client.recordMessages();
    client.sendMessage("A", `${logonFields}|98=0|108=30|554=${client.token}`);
    for (const request of [...requests, ["H", "11=ask|55=BTC-USD|54=2|790=last"]])
      client.sendMessage(...request);
    const findStatus = () => messages.findIndex((fields) => fields[790] && !fields[43]);
    await waitUntil(() => findStatus() >= 0);
    await closeConnection(client);
    nextSequence = client.nextSequence;
    return messages
      .slice(0, findStatus())
      .filter((fields) => "89rj".includes(fields[35]) && !fields[790]);
  }
  const rejects = REQUESTS.map(([type, fields]) =>
    parseFields(`${formatReject(type, fields)}|380=4|43=Y`),
  );
  assert.deepEqual(await listMessages(`34=${nextSequence}`), []);
  assertIncludes(await listMessages(`34=${nextSequence}`, ["2", "7=1|16=0"]), rejects);
  assertIncludes(await listMessages(`34=${nextSequence}|789=1`), rejects);
  assert.deepEqual(await listMessages("34=1|141=Y"), []);
});

test("a refusal that waited for a Logon does not deny another gateway's order", async (context) => {
  const venue = await Venue.start(context);
  const proxied = await addProxiedGateway(context, venue, setReadOnly);
  await proxied.sendRequest(SELLER, "GET", "orders");
  const first = await logOn(proxied);
  proxied.proxy.setState("stalled");
  for (const id of ["moved", "unsent"]) first.sendMessage("D", formatAsk(id));
  await first.assertExchange("5", "58=done", "35=5");
  proxied.proxy.setState("open");
  await waitUntil(async () => {
    const metrics = await (await proxied.fetchResponse(SELLER, "GET", "../metrics")).text();
    return /^(?=.*"fix").*"forbidden".* 2$/m.test(metrics);
  });
  const { order } = await venue.placeOrder("moved", "sell", "100", "1");
  await proxied.sendRequest(SELLER, "GET", "orders");
  const [, , reject] = await new FixClient(proxied).assertLogon(
    "141=Y",
    "35=A",
    `150=I|39=0|37=${order.order_id}`,
    "35=j|379=unsent|380=4",
  );
  assert.equal(reject[45], undefined);
});

test("a request with the Symbol of another shard does not deny its target", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  const client = await logOn(venue);
  const [{ 37: orderId }] = await client.assertExchange("D", formatAsk("ask"), "150=0");
  const expected = `35=9|37=${orderId}|39=0|102=99`;
  await client.assertExchange("F", "11=cancel|41=ask|55=SOL-USD|54=2", expected);
  await client.assertExchange("G", `41=ask|${formatAsk("replace", "SOL-USD")}`, expected);
  await client.assertExchange("H", "11=ask|55=SOL-USD|54=2", "35=j|372=H|380=0");
});

test("the rejection of an unknown target is certified, and holds on every gateway", async (context) => {
  const venue = await Venue.start(context);
  const [client, other] = [await logOn(venue), await logOn(await venue.addGateway(context))];
  const cancellation = "11=cancel|41=late|55=BTC-USD|54=2";
  await client.assertExchange("F", cancellation, "35=9|102=1|39=8");
  await venue.placeOrder("late", "sell", "100", "1");
  for (const header of ["", "97=Y|"])
    await other.assertExchange("F", header + cancellation, "35=9|102=1");
  assertIncludes(await venue.sendRequest(SELLER, "GET", "orders/client:late"), { status: "open" });
});

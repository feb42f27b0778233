/** FIX requests that expire or that a reload interrupts. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient, parseFields } from "./fix_client.js";
import { SELLER, TIMEOUT_MS, Venue, assertIncludes, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";

const ASK = "11=a|55=BTC-USD|54=2|40=2|44=100|38=10";
const TARGET = "55=BTC-USD|54=2";

test("a request that expired during a reload must be repeated", async (context) => {
  const venue = await Venue.start(context, (config) => config.replace(`${TIMEOUT_MS}`, "2000"));
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders")).orders);
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  venue.runCommand("cluster down");
  await first.assertExchange("D", ASK, "150=A");
  const configPath = venue.getPath("gateway/gateway.toml");
  fs.writeFileSync(configPath, fs.readFileSync(configPath, "utf8").replace("= 50000", "= 40000"));
  await first.waitUntilClosed();
  venue.runCommand("cluster up");
  await new FixClient(venue).assertLogon(`34=${first.nextSequence}`, "35=A", "35=j|379=a|380=4");
});

test("another gateway's attempt resolves a Pending request after a reload", async (context) => {
  const venue = await Venue.start(context);
  const proxied = await addProxiedGateway(context, venue, (config) =>
    config.replace(`${TIMEOUT_MS}`, "4000"),
  );
  await waitUntil(async () => (await proxied.placeOrder("a", "sell", "100", "1")).order);
  const first = new FixClient(proxied);
  await first.assertLogon("141=Y", "35=A");
  proxied.proxy.setState("closed");
  await first.assertExchange("F", "11=cancel|41=a|55=BTC-USD|54=2", "150=6");
  const configPath = proxied.getPath("gateway/gateway.toml");
  fs.writeFileSync(configPath, fs.readFileSync(configPath, "utf8").replace("= 50000", "= 40000"));
  await first.waitUntilClosed();
  await venue.sendRequest(SELLER, "DELETE", "orders/client:a?client_order_id=cancel");
  proxied.proxy.setState("open");
  const second = new FixClient(proxied);
  await second.assertLogon(`34=${first.nextSequence}`, "35=A", "150=I|39=4|11=cancel");
});

test("an Expired order executes only if it is sent again, and then once", async (context) => {
  const venue = await addProxiedGateway(context, await Venue.start(context), (config) =>
    config.replace(`${TIMEOUT_MS}`, "2000"),
  );
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders")).orders);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  venue.proxy.setState("closed");
  await client.assertExchange("D", ASK, "150=A");
  venue.proxy.setState("open");
  await client.assertAnswers("150=C");
  // The client may have sent this before it received the report.
  await client.assertExchange("D", `97=Y|${ASK}`, "35=j|380=0");
  await client.assertExchange("H", `11=a|${TARGET}`, "150=I|39=8|103=5");
  await client.assertExchange("D", ASK, "150=0");
  await client.assertExchange("D", ASK, "150=I|39=0");
});

/** Starts a session on the returned gateway, and then lets the order `a` expire on another one. */
async function expireOrderElsewhere(context) {
  const venue = await Venue.start(context, (config) => config.replace(`${TIMEOUT_MS}`, "3000"));
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  first.socket.destroy();
  const other = await addProxiedGateway(context, venue);
  const second = new FixClient(other);
  await second.assertLogon("141=Y", "35=A");
  other.proxy.setState("closed");
  await second.assertExchange("D", ASK, "150=A");
  other.proxy.setState("open");
  await second.assertAnswers("150=C");
  return venue;
}

test("a return to an earlier gateway with a reset does not execute an Expired order", async (context) => {
  const client = new FixClient(await expireOrderElsewhere(context));
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("H", `11=a|${TARGET}`, "150=I|39=8|103=5");
});

test("without a reset, an earlier gateway requests an Expired order and does not execute it", async (context) => {
  const client = new FixClient(await expireOrderElsewhere(context));
  // This Logon equals that of a client whose message 2 was lost on its way to this gateway.
  await client.assertLogon("34=3", "35=A", "35=2|7=2");
  await client.assertExchange("D", `34=2|43=Y|122=20200101-00:00:00|${ASK}`, "35=j|380=0");
  await client.assertExchange("D", `97=Y|${ASK}`, "35=j|380=0");
  await client.assertExchange("D", ASK, "150=0");
  await client.assertExchange("D", `97=Y|${ASK}`, "150=I|39=0");
});

test("a denied retransmission ends a later attempt on another gateway", async (context) => {
  const venue = await expireOrderElsewhere(context);
  const other = await addProxiedGateway(context, venue, (config) =>
    config.replace(/request_timeout_ms = \d+/, `request_timeout_ms = ${TIMEOUT_MS}`),
  );
  await waitUntil(async () => (await other.sendRequest(SELLER, "GET", "orders")).orders);
  const [first, second] = [new FixClient(other), new FixClient(venue)];
  for (const client of [first, second]) await client.assertLogon("141=Y", "35=A");
  other.proxy.setState("closed");
  first.sendMessage("D", ASK);
  await first.assertExchange("1", "112=queued", "35=0");
  await second.assertExchange("D", `97=Y|${ASK}`, "35=j|380=0");
  other.proxy.setState("open");
  await first.assertAnswers("150=C");
});

test("an order that a reload refused is not reported as rejected, and its repetition executes", async (context) => {
  const venue = await addProxiedGateway(context, await Venue.start(context));
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  await first.assertExchange("D", ASK, "150=0");
  venue.proxy.setState("stalled");
  first.sendMessage("D", ASK.replace("a", "sent"));
  // An invalid price waits for a read of the listings, and the next order waits behind it.
  first.sendMessage("D", "11=invalid|55=BTC-USD|54=2|40=2|44=100.001|38=1");
  first.sendMessage("D", ASK.replace("a", "queued"));
  await first.assertExchange("1", "112=queued", "35=0");
  const configPath = venue.getPath("gateway/gateway.toml");
  fs.writeFileSync(configPath, fs.readFileSync(configPath, "utf8").replace("= 50000", "= 40000"));
  await first.waitUntilClosed();
  venue.proxy.setState("open");
  const readOrder = () => venue.sendRequest(SELLER, "GET", "orders/client:queued");
  await waitUntil(async () => {
    const metrics = await (await venue.fetchResponse(SELLER, "GET", "../metrics")).text();
    return /^(?=.*"fix").*"unauthenticated".* 2$/m.test(metrics);
  });
  const second = new FixClient(venue);
  const messages = second.recordMessages();
  const listAnswers = () => messages.filter((fields) => (fields[11] ?? fields[379]) === "queued");
  second.sendMessage("A", `34=${first.nextSequence}|98=0|108=300|554=${second.token}`);
  await waitUntil(() => listAnswers().length === 1);
  assert.equal((await readOrder()).status, undefined);
  second.sendMessage("D", `97=Y|${ASK.replace("a", "queued")}`);
  await waitUntil(() => listAnswers().length === 2);
  assertIncludes(listAnswers(), ["35=j|380=4", "150=0"].map(parseFields));
});

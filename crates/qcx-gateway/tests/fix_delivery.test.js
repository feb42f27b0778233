/** A FIX client gets every fill, whatever happens to its Logons and sequence numbers. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FixClient, parseFields } from "./fix_client.js";
import {
  BUYER,
  SELLER,
  TIMEOUT_MS,
  Venue,
  assertIncludes,
  createOrder,
  waitUntil,
} from "./harness.js";
import { Initiator, countUnreadBytes, setSessionStartTime } from "./initiator.js";
import { addProxiedGateway } from "./proxy.js";

const ASK = "11=a|55=BTC-USD|54=2|40=2|44=100|38=10";
const TARGET = "55=BTC-USD|54=2";

/** Leaves a fill that the gateway has sent to a QuickFIX client, which crashed before reading it. */
async function createUnreadFill(context) {
  const venue = await Venue.start(context);
  const seller = await new Initiator(context, venue, SELLER).waitForLogon();
  await seller.assertExchange(`35=D|${ASK}`, "150=0");
  await waitUntil(() => seller.lines.some((line) => line.includes("\x0135=1\x01")));
  seller.child.kill("SIGSTOP");
  await venue.placeOrder("bid", "buy", "100", "1");
  await waitUntil(() => countUnreadBytes(venue.addresses.fix_address) > 0);
  await seller.sendSignal("SIGKILL");
  return { venue, seller };
}

/** Causes a fill, and closes the connection once it has arrived, without accepting it. */
async function discardFill(venue, client) {
  let received = "";
  client.socket.removeAllListeners("data").on("data", (data) => (received += data));
  await venue.placeOrder("bid", "buy", "100", "1");
  await waitUntil(() => received.includes("\x01150=F\x01"));
  client.socket.destroy();
}

function readNextOutbound(venue) {
  const path = `${venue.directory}/initiator/FIX.4.4-account-${SELLER}-QCX.seqnums`;
  return parseInt(fs.readFileSync(path, "utf8"));
}

test("refused Logons lose no fill", async (context) => {
  const { venue, seller } = await createUnreadFill(context);
  const first = readNextOutbound(venue);
  const refused = new Initiator(
    context,
    venue,
    SELLER,
    seller,
    "N",
    "Password=x ReconnectInterval=1",
  );
  await waitUntil(() => readNextOutbound(venue) >= first + 3);
  await refused.sendSignal("SIGKILL");
  await new Initiator(context, venue, SELLER, seller).assertExchange(null, "150=F|14=1");
});

test("a daily reset loses no fill", async (context) => {
  for (const resetOnLogon of ["Y", "N"]) {
    const { venue, seller } = await createUnreadFill(context);
    setSessionStartTime(venue, SELLER, Date.now() - 24 * 3600_000);
    const nextDay = new Initiator(
      context,
      venue,
      SELLER,
      seller,
      resetOnLogon,
      "ReconnectInterval=1",
    );
    await waitUntil(() => nextDay.lines.some((line) => line.includes("\x01150=F\x01")));
  }
});

test("a reset repeats no report that the client has confirmed", async (context) => {
  const venue = await Venue.start(context);
  const first = await new Initiator(context, venue, SELLER).waitForLogon();
  await first.assertExchange(`35=D|${ASK}`, "150=0");
  await waitUntil(() => first.lines.some((line) => line.includes("\x0135=1\x01")));
  // QuickFIX answers the TestRequest before it prints the first status.
  for (let count = 0; count < 2; count++)
    await first.assertExchange(`35=H|11=a|${TARGET}`, "150=I");
  await first.sendSignal("SIGKILL");
  const second = await new Initiator(context, venue, SELLER, undefined, "Y").waitForLogon();
  await second.assertExchange(`35=H|11=a|${TARGET}`, "150=I");
});

test("a session that the gateway has lost continues only with a reset", async (context) => {
  const venue = await Venue.start(context);
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  await first.assertExchange("D", ASK, "150=0");
  await venue.gateway.sendSignal("SIGKILL");
  venue.runCommand(`order buy 1 BTC-USD --market -a ${BUYER}`);
  fs.rmSync(venue.getPath("gateway/data"), { recursive: true });
  await venue.startGateway();
  for (const sequence of [3, 4]) {
    const [logout] = await new FixClient(venue).assertLogon(`34=${sequence}`, "35=5");
    assert.match(logout[58], /log on with ResetSeqNumFlag/);
  }
  await new FixClient(venue).assertLogon("141=Y", "35=A", "150=F|14=1");
});

test("a standby marks the reports that another gateway may have sent", async (context) => {
  const venue = await Venue.start(context);
  const standby = await venue.addGateway(context);
  await standby.sendRequest(SELLER, "GET", "orders");
  const first = await new Initiator(context, venue, SELLER).waitForLogon();
  await first.assertExchange(`35=D|${ASK}`, "150=0");
  await venue.placeOrder("bid", "buy", "100", "1");
  const [fill] = await first.assertExchange(null, "150=F");
  await new Initiator(context, standby, SELLER).assertExchange(
    null,
    "150=0|97=Y",
    `97=Y|17=${fill[17]}`,
  );
});

test("an order of an earlier tick size keeps its status", async (context) => {
  const venue = await Venue.start(context);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await client.assertExchange("D", ASK, "150=0");
  await client.assertExchange("F", `11=c|41=a|${TARGET}`, "150=4");
  venue.runCommand("admin set-tick-size BTC-USD 5");
  await waitUntil(async () => {
    const { markets } = await venue.sendRequest(SELLER, "GET", "markets?pair=BTC-USD");
    return markets[0].tick_size === "5";
  });
  await client.assertExchange("H", `11=a|${TARGET}`, "150=I|39=4");
  await client.assertExchange("F", `11=c|41=a|${TARGET}`, "150=I|39=4");
});

test("a status is no older than the reports before it", async (context) => {
  const [MISSED_COUNT, LIVE_COUNT] = [6000, 300];
  const venue = await Venue.start(context);
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  await first.assertExchange("D", ASK, "150=0");
  await first.assertExchange("5", "58=done", "35=5");
  const stream = await venue.openStream(BUYER);
  const placeBid = (id) => stream.sendCall("place_order", createOrder(id, "buy", "100", "0.001"));
  for (let index = 0; index < MISSED_COUNT; index++) {
    placeBid(`missed-${index}`);
    if (index % 4 === 0) await waitUntil(() => stream.messages.length > index - 8);
  }
  await waitUntil(() => stream.messages.length === MISSED_COUNT);
  // The session reads this update of shard 1 after all those of shard 0.
  venue.runCommand(`deposit 1 SOL -a ${SELLER}`);
  await venue.sendRequest(SELLER, "GET", "orders");
  const second = new FixClient(venue);
  second.socket.pause();
  for (let index = 0; index < LIVE_COUNT; index++) {
    placeBid(`live-${index}`);
    await sleep(1);
    if (index !== LIVE_COUNT / 3) continue;
    second.sendMessage("A", `34=${first.nextSequence}|98=0|108=300|554=${second.token}`);
    second.sendMessage("H", `11=a|${TARGET}`);
  }
  second.socket.resume();
  const reports = await second.assertAnswers(
    "35=A",
    ...Array(MISSED_COUNT + LIVE_COUNT + 1).fill("35=8"),
  );
  const quantities = reports
    .filter((report) => report[11] === "a")
    .map((report) => Number(report[14]));
  assert.deepEqual(
    quantities,
    quantities.toSorted((left, right) => left - right),
  );
});

test("a replace that executes after its timeout leaves an open order", async (context) => {
  const REQUEST_TIMEOUT_MS = 8000;
  const direct = await Venue.start(context);
  const venue = await addProxiedGateway(context, direct, (config) =>
    config.replace(`${TIMEOUT_MS}`, `${REQUEST_TIMEOUT_MS}`),
  );
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  await first.assertExchange("D", ASK, "150=0");
  await first.assertExchange("D", `11=old|${TARGET}|40=2|44=200|38=1`, "150=0");
  await first.assertExchange("5", "58=done", "35=5");
  // The report of this fill waits, so the answer to the timeout is built after the next Logon.
  await venue.placeOrder("bid", "buy", "100", "1");
  await venue.sendRequest(SELLER, "GET", "orders");
  venue.proxy.setState("replies-stalled");
  const second = new FixClient(venue);
  second.socket.cork();
  second.sendMessage("A", `34=${first.nextSequence}|98=0|108=300|554=${second.token}`);
  second.sendMessage("G", `11=new|41=old|${TARGET}|40=2|44=201|38=1`);
  second.sendMessage("5", "58=done");
  second.socket.uncork();
  await second.assertAnswers("35=A", "35=5");
  await sleep(REQUEST_TIMEOUT_MS + 5000);
  venue.proxy.setState("open");
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders/client:new")).status);
  const third = new FixClient(venue);
  third.sendMessage("A", `34=${second.nextSequence}|98=0|108=300|554=${third.token}`);
  let received = "";
  third.socket.on("data", (data) => (received += data));
  third.sendMessage("H", `11=a|790=last|${TARGET}`);
  await waitUntil(() => received.includes("790=last"));
  assert(received.includes("\x01150=5\x01") && !received.includes("\x0139=4\x01"), received);
});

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
  await client.assertExchange("H", `11=a|${TARGET}`, "150=I|39=8|103=5");
  await client.assertExchange("D", ASK, "150=0");
  await client.assertExchange("D", ASK, "150=I|39=0");
});

test("a client's Logout above its own gap hides no fill", async (context) => {
  const venue = await Venue.start(context);
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  await first.assertExchange("D", ASK, "150=0");
  await discardFill(venue, first);
  // An engine counts this Logout in place of the fill, and never requests that number.
  const second = new FixClient(venue);
  second.socket.removeAllListeners("data").cork();
  second.sendMessage("A", `34=3|98=0|108=30|554=${second.token}`);
  second.sendMessage("5", "58=done");
  second.socket.uncork();
  await second.waitUntilClosed();
  const third = new FixClient(venue);
  third.sendMessage("A", `34=5|98=0|108=30|554=${third.token}`);
  await third.assertExchange("H", `11=a|${TARGET}`, "35=A", "150=F|97=Y", "150=I");
});

test("a return to an earlier gateway without a reset loses no fill", async (context) => {
  const venue = await Venue.start(context);
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  await first.assertExchange("1", "112=first", "35=0");
  first.socket.destroy();
  const second = new FixClient(await venue.addGateway(context));
  await second.assertLogon("141=Y", "35=A");
  await second.assertExchange("D", ASK, "150=0");
  await venue.placeOrder("earlier", "buy", "100", "1");
  await second.assertAnswers("150=F");
  second.socket.destroy();
  // The client expects at least number 4, so it drops the connection whose Logon has number 3.
  const dropped = new FixClient(venue);
  await dropped.assertLogon("34=3", "35=A|34=3");
  await discardFill(venue, dropped);
  const last = new FixClient(venue);
  last.sendMessage("A", `34=4|98=0|108=30|554=${last.token}`);
  await last.assertExchange("H", `11=a|${TARGET}`, "35=A", "150=F|14=2", "150=I");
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

test("without a reset, an earlier gateway requests an Expired order and executes it once", async (context) => {
  const client = new FixClient(await expireOrderElsewhere(context));
  // This Logon equals that of a client whose message 2 was lost on its way to this gateway.
  await client.assertLogon("34=3", "35=A", "35=2|7=2");
  await client.assertExchange("D", `34=2|43=Y|122=20200101-00:00:00|${ASK}`, "150=0");
  await client.assertExchange("D", `97=Y|${ASK}`, "150=I|39=0");
});

test("a gateway that stops directly after a reset loses no fill", async (context) => {
  const venue = await Venue.start(context);
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  await first.assertExchange("D", ASK, "150=0");
  await discardFill(venue, first);
  await waitUntil(() =>
    fs.readFileSync(venue.getPath("gateway/data/cache/0.jnl")).includes("150=F"),
  );
  const second = new FixClient(venue);
  second.socket.removeAllListeners("data").on("data", () => venue.gateway.sendSignal("SIGKILL"));
  second.sendMessage("A", `141=Y|98=0|108=30|554=${second.token}`);
  await venue.gateway.exit;
  await venue.startGateway();
  const third = new FixClient(venue);
  third.sendMessage("A", `34=2|98=0|108=30|554=${third.token}`);
  await third.assertExchange("H", `11=a|${TARGET}`, "35=A", "150=F|97=Y", "150=I");
});

test("a reply that waited for a Logon has the order's current state", async (context) => {
  const REQUEST_TIMEOUT_MS = 8000;
  const direct = await Venue.start(context);
  const venue = await addProxiedGateway(context, direct, (config) =>
    config.replace(`${TIMEOUT_MS}`, `${REQUEST_TIMEOUT_MS}`),
  );
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  venue.proxy.setState("closed");
  first.sendMessage("D", ASK);
  first.sendMessage("D", `11=altered|${TARGET}|40=2|44=201|38=1`);
  await first.assertExchange("5", "58=done", "35=5");
  const second = new FixClient(direct);
  await second.assertLogon("141=Y", "35=A");
  await second.assertExchange("D", `11=altered|${TARGET}|40=2|44=200|38=1`, "150=0");
  await second.assertExchange("D", ASK, "150=0");
  await sleep(REQUEST_TIMEOUT_MS + 5000);
  venue.proxy.setState("open");
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "orders/client:a")).status);
  const third = new FixClient(venue);
  let received = "";
  third.socket.on("data", (data) => (received += data));
  third.sendMessage("A", `141=Y|98=0|108=300|554=${third.token}`);
  third.sendMessage("H", `11=a|790=last|${TARGET}`);
  await waitUntil(() => received.includes("790=last"));
  assert.doesNotMatch(received, /\b39=A/);
  assert.doesNotMatch(received.replaceAll("\x0110=", "\n"), /\b150=I.*\b11=altered/);
});

test("an order that a reload refused is not reported as rejected, and its repetition executes", async (context) => {
  const venue = await addProxiedGateway(context, await Venue.start(context));
  const first = new FixClient(venue);
  await first.assertLogon("141=Y", "35=A");
  await first.assertExchange("D", ASK, "150=0");
  venue.proxy.setState("stalled");
  for (const id of ["sent", "queued"]) first.sendMessage("D", ASK.replace("a", id));
  await first.assertExchange("1", "112=queued", "35=0");
  const configPath = venue.getPath("gateway/gateway.toml");
  fs.writeFileSync(configPath, fs.readFileSync(configPath, "utf8").replace("= 50000", "= 40000"));
  await first.waitUntilClosed();
  venue.proxy.setState("open");
  const readOrder = () => venue.sendRequest(SELLER, "GET", "orders/client:queued");
  await waitUntil(async () => {
    const metrics = await (await venue.fetchResponse(SELLER, "GET", "../metrics")).text();
    return /^(?=.*"fix").*"unauthenticated".* 1$/m.test(metrics);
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

/** A FIX client gets every fill, whatever happens to its Logons and sequence numbers. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, waitUntil } from "./harness.js";
import { Initiator, countUnreadBytes, setSessionStartTime } from "./initiator.js";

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

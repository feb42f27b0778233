import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import { text as readText } from "node:stream/consumers";
import { test } from "node:test";
import { BUYER, SELLER, TIMEOUT_MS, Venue, encodeFixMessage, waitUntil } from "./harness.js";
import { FixClient, parseFields } from "./fix_client.js";
import { Initiator, countUnreadBytes } from "./initiator.js";

const ASK = "55=BTC-USD|54=2|40=2";
const BID = "55=BTC-USD|54=1|40=2";

test("QuickFIX trades, replaces and cancels, also after a node is killed", async (context) => {
  const venue = await Venue.start(context);
  const seller = await new Initiator(context, venue, SELLER).waitForLogon();
  const buyer = await new Initiator(context, venue, BUYER).waitForLogon();
  await seller.assertExchange(`35=D|11=a|${ASK}|44=100|38=10`, "35=8|150=0|39=0|11=a|151=10");
  const [, fill] = await buyer.assertExchange(
    "35=D|11=b|55=BTC-USD|54=1|40=1|38=4",
    "150=0",
    "150=F|39=2|31=100|32=4|851=2",
  );
  await venue.verifyReceipt(BUYER, fill[527]);
  await seller.assertExchange(null, "150=F|39=1|11=a|14=4|151=6|851=1");

  venue.signalNode(2, "SIGKILL");
  await seller.assertExchange(
    `35=G|11=a2|41=a|${ASK}|44=103|38=9`,
    "150=5|39=1|11=a2|41=a|38=9|14=4|151=5",
  );
  await buyer.assertExchange(`35=D|11=b2|${BID}|44=103|38=2|59=4`, "150=0", "150=F|39=2|6=103");
  await seller.assertExchange(null, "150=F|11=a2|14=6|151=3|6=101");
  await seller.assertExchange(`35=H|11=a2|790=s|${ASK}`, "150=I|39=1|14=6|790=s");
  await seller.assertExchange(`35=G|11=a3|41=a2|${ASK}|44=103|38=6`, "35=9|434=2|39=1");
  await seller.assertExchange(`35=G|11=a3|41=a2|${BID}|44=103|38=9`, "35=9|434=2|39=1");
  await buyer.assertExchange(`35=D|11=b3|${BID}|44=103|38=1|18=6`, "150=8|39=8|11=b3");
  await seller.assertExchange(`35=F|11=c|41=a2|${ASK}`, "150=4|39=4|11=c|41=a2|14=6|151=0");
  await seller.assertExchange(`35=F|11=c2|41=a2|${ASK}`, "35=9|434=1|102=0|39=4");
  await seller.assertExchange(`35=F|11=c3|41=none|${ASK}`, "35=9|102=1|39=8");
  await seller.assertExchange(`35=H|11=none|${ASK}`, "150=I|39=8|103=5");

  const order = `35=D|11=d|${ASK}|44=200|38=1|59=6|126=22000101-00:00:00`;
  await seller.assertExchange(order, "150=0");
  await seller.assertExchange(order, "150=I|39=0");
  await seller.assertExchange(`35=D|11=d|${ASK}|44=201|38=1`, "150=8|103=6|39=0");
  await seller.assertExchange("35=q|11=m|530=1|55=BTC-USD", "35=r|11=m|531=1|533=1", "150=4|11=d");
  await seller.assertExchange(`35=D|11=e|${ASK}|44=200|38=1`, "150=0");
  await seller.assertExchange("35=q|11=m2|530=7", "150=4|11=e", "35=r|531=7|533=1");
  await seller.assertExchange("35=q|11=m3|530=1|55=X", "35=r|531=0|532=1");
  await seller.assertExchange(`35=D|11=f|${ASK}|44=1|38=1000`, "150=8|103=3");
  await seller.assertExchange("35=D|11=g|55=X|54=2|40=1|38=1", "150=8|103=1");
  await seller.assertExchange(`35=D|11=g|${ASK}|44=1`, "event=admin|35=3|371=38");
  await seller.assertExchange(`35=D|11=g|${ASK}|44=1|38=1|111=1`, "event=admin|35=3|371=111");
  await seller.assertExchange("35=V|262=x", "35=j|380=3");
});

test("a fill that races with a replace cannot exceed OrderQty", async (context) => {
  const venue = await Venue.start(context);
  const seller = await new Initiator(context, venue, SELLER).waitForLogon();
  /** Without a quorum, the gateway admits all requests before it knows an outcome. */
  async function sendConcurrently(...requests) {
    await venue.pauseNodes(0, 1);
    await seller.assertExchange([...requests, "35=V|262=x"].join("\n"), "35=j|380=3");
    [0, 1].forEach((index) => venue.signalNode(index, "SIGCONT"));
  }
  await venue.placeOrder("bid", "buy", "100", "4");
  await venue.sendRequest(SELLER, "GET", "orders?pair=BTC-USD");
  await sendConcurrently(
    `35=D|11=first|${ASK}|44=200|38=1`,
    `35=D|11=a|${ASK}|44=100|38=10`,
    `35=G|11=b|41=a|${ASK}|44=101|38=10`,
  );
  await seller.assertExchange(null, "150=0", "150=0", "150=F|14=4", "35=9|11=b|434=2|39=1");

  await sendConcurrently(`35=G|11=c|41=a|${ASK}|44=101|38=9`, `35=G|11=d|41=c|${ASK}|44=102|38=8`);
  await seller.assertExchange(null, "150=5|11=c|38=9|14=4|151=5", "150=5|11=d|38=8|14=4|151=4");

  // Each request is sent at once. Only a replace after the report of a fill accounts for it.
  await venue.placeOrder("second-bid", "buy", "100", "4");
  await sendConcurrently(`35=D|11=e|${ASK}|44=100|38=10`, `35=G|11=f|41=e|${ASK}|44=101|38=10`);
  await seller.assertExchange(null, "150=0", "150=F|14=4", "35=9|11=f|434=2|39=1");
  await seller.assertExchange(`35=G|11=g|41=e|${ASK}|44=101|38=10`, "150=5|11=g|38=10|14=4|151=6");
});

test("fills that the client or the gateway missed are resent", async (context) => {
  const venue = await Venue.start(context);
  let seller = await new Initiator(context, venue, SELLER).waitForLogon();
  const order = `35=D|11=a|${ASK}|44=100|38=10`;
  await seller.assertExchange(order, "150=0");
  // QuickFIX counts a message after printing it, so a second exchange settles the first report.
  seller.child.stdin.write("35=1|112=sync\n");
  await waitUntil(() => seller.lines.some((line) => line.includes("112=sync")));
  seller.child.kill("SIGSTOP");
  await venue.placeOrder("bid", "buy", "100", "1");
  await waitUntil(() => countUnreadBytes(venue.addresses.fix_address) > 0);
  await seller.sendSignal("SIGKILL");
  seller = new Initiator(context, venue, SELLER, seller);
  await seller.assertExchange(null, "150=F|43=Y|32=1|14=1");

  await venue.gateway.sendSignal("SIGKILL");
  venue.runCommand(`order buy 2 BTC-USD --market -a ${BUYER}`);
  // QuickFIX only stores this order, so the gateway must request it after the next Logon.
  seller.child.stdin.end(`35=D|11=b|${ASK}|44=101|38=1\n`);
  await seller.exit;
  await venue.startGateway();
  seller = new Initiator(context, venue, SELLER, seller);
  await seller.assertExchange(null, "150=F|11=a|32=2|14=3", "150=0|11=b");
  await seller.assertExchange(order, "150=I|14=3");
  assert.equal(venue.runCommand(`orders -a ${SELLER}`).open_orders.length, 2);
});

test("missed fills are delivered after a sequence reset", async (context) => {
  const venue = await Venue.start(context);
  const first = await new Initiator(context, venue, SELLER).waitForLogon();
  await first.assertExchange(`35=D|11=a|${ASK}|44=100|38=10`, "150=0");
  await Promise.all([first, venue.gateway].map((child) => child.sendSignal("SIGKILL")));
  venue.runCommand(`order buy 2 BTC-USD --market -a ${BUYER}`);
  await venue.startGateway();
  await new Initiator(context, venue, SELLER, first, "Y").assertExchange(null, "150=F|11=a|14=2");
});

test("pruning keeps the reports of a client that is logged out", async (context) => {
  const venue = await Venue.start(context, (config) => config.replace("= 259200", "= 1"));
  const first = await new Initiator(context, venue, SELLER).waitForLogon();
  const order = `35=D|11=a|${ASK}|44=100|38=10`;
  await first.assertExchange(order, "150=0");
  first.child.stdin.end();
  await first.exit;
  for (const id of ["first", "second"]) await venue.placeOrder(id, "buy", "100", "1");
  await venue.waitUntilPruned();
  await venue.gateway.sendSignal("SIGKILL");
  await venue.startGateway();
  const second = new Initiator(context, venue, SELLER, first);
  await second.assertExchange(null, "150=F|11=a|14=1", "150=F|11=a|14=2");
  await second.assertExchange(order, "150=I|39=1|14=2");
});

test("the status of an old order is not a rejection", async (context) => {
  const venue = await Venue.start(context, (config) => config.replace("= 259200", "= 1"));
  const seller = await new Initiator(context, venue, SELLER).waitForLogon();
  await venue.placeOrder("bid", "buy", "100", "2");
  await venue.placeOrder("rest", "sell", "100", "1");
  await seller.assertExchange(`35=D|11=a|${ASK}|44=100|38=1`, "150=0", "150=F|39=2");
  await venue.waitUntilPruned();
  await seller.assertExchange(`35=H|11=a|${ASK}`, "150=I|39=2|14=1");
  await seller.assertExchange(`35=H|11=rest|${ASK}`, "35=j|372=H|379=rest|380=0");
});

test("sequence numbers survive a kill, and unconfirmed messages also a reset", async (context) => {
  const venue = await Venue.start(context);
  let client;
  const assertExchange = (...exchange) => client.assertExchange(...exchange);
  async function restartAndLogOn(fields, ...expected) {
    await venue.gateway.sendSignal("SIGKILL");
    await venue.startGateway();
    client = new FixClient(venue);
    return client.assertLogon(fields, ...expected);
  }
  // The answer to a used ID exists only in the session's store, and holds on every connection.
  await venue.placeOrder("a", "sell", "100", "1");
  const order = "11=a|55=BTC-USD|54=2|40=1|38=1";
  await restartAndLogOn("34=1", "35=A|34=1");
  const [rejection] = await assertExchange("D", `34=2|${order}`, "34=2|150=8");

  const [logon] = await restartAndLogOn("34=3", "35=A");
  // The copy of the unconfirmed rejection and two TestRequests follow the Logon.
  const nextNumber = Number(logon[34]) + 4;
  await waitUntil(() => client.lastReceivedSequence === nextNumber - 1);
  assert(nextNumber > 6);
  const resent = `34=2|150=8|43=Y|122=${rejection[52]}|17=${rejection[17]}`;
  await assertExchange("2", "34=4|7=1|16=0", "35=4|34=1|36=2", resent, `34=3|36=${nextNumber}`);
  await assertExchange("2", "34=5|7=2|16=2", resent);
  await assertExchange("2", "34=6|7=999999|16=0");
  await assertExchange("1", "34=7|112=x", `35=0|34=${nextNumber}`);
  assert.match((await restartAndLogOn("34=7", "35=5"))[0][58], /expecting 8/);

  await restartAndLogOn("34=1|141=Y", "35=A|34=1");
  await assertExchange("1", "34=2|112=x", "35=0");
  await waitUntil(() => client.lastReceivedSequence === 5);
  const copy = `34=6|150=8|97=Y|17=${rejection[17]}`;
  await assertExchange("2", "34=3|7=1|16=0", "35=4|34=1|36=6", copy);
});

test("a restart reuses no sequence number of a long run of reports", async (context) => {
  // Each order has two reports, which exceeds the 10,000 numbers that a Logon reserves.
  const ORDER_COUNT = 5100;
  const venue = await Venue.start(context);
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  const lastNumber = 1 + 2 * ORDER_COUNT;
  for (let index = 0; index < ORDER_COUNT; index++) {
    client.sendMessage("D", `11=${index}|${ASK}|44=100|38=1|59=3`);
  }
  await waitUntil(() => client.lastReceivedSequence >= lastNumber);
  await venue.gateway.sendSignal("SIGKILL");
  await venue.startGateway();
  const successor = new FixClient(venue);
  successor.sendMessage("A", `34=${client.nextSequence}|98=0|108=30|554=${successor.token}`);
  const [logon] = await once(successor.socket, "data");
  const fields = parseFields(`${logon}`.split("\x0110=")[0]);
  assert(fields[35] === "A" && Number(fields[34]) > lastNumber, `${logon}`);
});

test("killing the gateway during a burst of orders duplicates nothing", async (context) => {
  const ORDER_COUNT = 1000;
  const venue = await Venue.start(context);
  await venue.placeOrder("ask", "sell", "100", "100");
  const orders = Array.from(
    { length: ORDER_COUNT },
    (_, index) => `35=D|11=${index}|${BID}|44=100|38=0.01\n`,
  );
  const first = await new Initiator(context, venue, BUYER).waitForLogon();
  const listFills = ({ lines }) =>
    lines.filter((line) => line.includes("\x01150=F")).map(parseFields);
  first.child.stdin.write(orders.join(""));
  await waitUntil(() => listFills(first).length);
  await venue.gateway.sendSignal("SIGKILL");
  first.child.stdin.end();
  await first.exit;
  await venue.startGateway();
  const second = await new Initiator(context, venue, BUYER).waitForLogon();
  second.child.stdin.write(`${orders.join("")}35=D|11=last|${BID}|44=100|38=0.01\n`);
  const countDistinct = (tag) =>
    new Set([first, second].flatMap(listFills).map((fill) => fill[tag])).size;
  await waitUntil(
    () => countDistinct(11) === ORDER_COUNT + 1,
    () => `${countDistinct(11)} fills; ${second.lines.slice(-3)}`,
  );
  assert.equal(countDistinct(17), ORDER_COUNT + 1);
  const { balances } = await venue.sendRequest(BUYER, "GET", "balances");
  assert.equal(balances[0].available, `${1_000_000 - ORDER_COUNT - 1}`);
});

test("a timeout is Pending New", async (context) => {
  const venue = await Venue.start(context, (config) => config.replace(`${TIMEOUT_MS}`, "200"));
  const seller = await new Initiator(context, venue, SELLER).waitForLogon();
  [0, 1].forEach((index) => venue.signalNode(index, "SIGKILL"));
  const [report] = await seller.assertExchange(`35=D|11=a|${ASK}|44=100|38=1`, "150=A|39=A");
  assert.match(report[58], /unknown/);
});

test("a bad Logon or malformed message leaves the session usable", async (context) => {
  const venue = await Venue.start(context);
  const encodeLogon = (account) =>
    encodeFixMessage("A", `34=1|98=0|108=30|141=Y|554=${venue.getToken(account)}`);
  for (const [input, expected] of [
    ["GET / HTTP/1.1\r\n", /^$/],
    ["8=FIX.4.4\x019=999999\x01", /^$/],
    [encodeLogon(BUYER), /^$/],
    [encodeFixMessage("0", "34=1"), /^$/],
    [encodeLogon(SELLER) + encodeFixMessage("0", "34="), /tag 34 has no value/],
    [
      encodeLogon(SELLER) + encodeFixMessage("1", "34=2|112=x") + encodeFixMessage("5", "34=3"),
      /35=A.*112=x.*35=5/,
    ],
  ]) {
    const socket = net.connect(venue.addresses.fix_address.split(":")[1], "127.0.0.1");
    socket.write(input);
    assert.match(await readText(socket), expected);
  }
});

test("a corrupt order or an impossible time neither executes nor ends the session", async (context) => {
  const venue = await Venue.start(context);
  const logon = encodeFixMessage("A", `34=1|98=0|108=30|141=Y|554=${venue.getToken(SELLER)}`);
  const encodeOrder = (fields, header = "") =>
    encodeFixMessage("D", `34=2|${header}11=a|${ASK}|44=100|${fields}`);
  for (const [order, expected] of [
    [encodeOrder("38=1").replace("38=1", "38=9"), /35=5.34=2./],
    [encodeOrder("38=1|38=9"), /35=3.*371=38/],
    [encodeOrder("38=1|59=6|126=22000230-00:00:00"), /35=3.*371=126/],
    [encodeOrder("38=1", "43=Y|122=20260101-24:00:00|"), /35=3.*371=122/],
  ]) {
    await context.test(`${expected}`, async () => {
      const socket = net.connect(venue.addresses.fix_address.split(":")[1], "127.0.0.1");
      socket.write(logon + order + encodeFixMessage("5", "34=3"));
      assert.match(await readText(socket), expected);
    });
  }
  assert.deepEqual((await venue.sendRequest(SELLER, "GET", "orders")).orders, []);
});

import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { BUYER, SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";

const SEATS = [0, 1, 2, 3];
const ADDRESS_FILES = ["cluster.toml", "node.toml", "topology.toml"];

function listClientPorts(venue) {
  const topology = fs.readFileSync(venue.getPath("topology.toml"), "utf8");
  return [...topology.matchAll(/client_address = "127.0.0.1:(\d+)"/g)].map((match) => match[1]);
}

/** Starts a copy of the nodes with their keys and data, at other addresses. */
async function startFork(context, venue) {
  const fork = await Venue.start(context);
  await fork.gateway.sendSignal("SIGKILL");
  for (const target of [fork, venue]) target.runCommand("cluster down");
  for (const seat of SEATS) fs.rmSync(fork.getPath(`nodes/node-${seat}/data`), { recursive: true });
  const filter = (source) => ![...ADDRESS_FILES, "gateway"].includes(path.basename(source));
  fs.cpSync(venue.getPath(""), fork.getPath(""), { recursive: true, filter });
  for (const target of [fork, venue]) target.runCommand("cluster up");
  return fork;
}

async function rotateKeys(venue, seat) {
  const [name, others] = [`new-${seat}`, SEATS.filter((other) => other !== seat)];
  const config = fs.readFileSync(venue.getPath(`nodes/node-${others[0]}/node.toml`), "utf8");
  venue.runCommand(`operator --name ${name} --node localhost:1 -o ${name}`);
  venue.runCommand(
    `committee propose ${name}.json --seat ${seat} --operator ${name}/operator.toml`,
  );
  for (const other of others)
    venue.runCommand(
      `committee sign ${name}.json --key qcx-local/keys/operator-${other}-signing.key`,
    );
  venue.runCommand(
    `committee submit ${name}.json --node ${config.match(/status_listen_address = "(.*)"/)[1]}`,
  );
  await venue.killNodes(seat);
  for (const kind of ["signing", "tls"])
    fs.copyFileSync(
      `${venue.directory}/${name}/${kind}.key`,
      venue.getPath(`keys/operator-${seat}-${kind}.key`),
    );
  venue.runCommand("cluster up");
}

async function redirectNewConnections(venue, direct, fork) {
  await waitUntil(
    async () => (await venue.sendRequest(SELLER, "GET", "health")).status === "healthy",
  );
  const forkPorts = listClientPorts(fork);
  listClientPorts(direct).forEach((port, index) =>
    venue.proxy.redirects.set(port, forkPorts[index]),
  );
}

test("nodes whose keys have retired since the gateway's start serve no receipt", async (context) => {
  const direct = await Venue.start(context);
  await direct.gateway.sendSignal("SIGKILL");
  const fork = await startFork(context, direct);
  fork.runCommand(`order sell 1 BTC-USD --price 1 -a ${SELLER}`);
  const venue = await addProxiedGateway(context, direct, (config) =>
    config.replace(/request_timeout_ms.*/, "request_timeout_ms = 5000"),
  );
  const { receipt_id } = await waitUntil(async () => {
    const answer = await venue.placeOrder("ask", "sell", "100", "1");
    return answer.order && answer;
  });
  // The restart removes the receipt from the gateway's memory.
  await venue.gateway.sendSignal("SIGTERM");
  await venue.startGateway();
  for (const seat of SEATS) await rotateKeys(direct, seat);
  const readReceipt = () => venue.sendRequest(SELLER, "GET", `receipts/${receipt_id}`);
  await waitUntil(async () => (await readReceipt()).update);
  await redirectNewConnections(venue, direct, fork);
  assertIncludes(await readReceipt(), { error: { code: "unavailable" } });
});

test("nodes whose keys have retired since the gateway's start serve no earlier trade", async (context) => {
  const direct = await Venue.start(context);
  await direct.gateway.sendSignal("SIGKILL");
  const fork = await startFork(context, direct);
  for (const [target, price] of [
    [direct, 100],
    [fork, 1],
  ]) {
    target.runCommand(`order sell 1 BTC-USD --price ${price} -a ${SELLER}`);
    target.runCommand(`order buy 1 BTC-USD --price ${price} -a ${BUYER}`);
  }
  const venue = await addProxiedGateway(context, direct, (config) =>
    config.replace(/request_timeout_ms.*/, "request_timeout_ms = 5000"),
  );
  const readMarket = (target) => venue.sendRequest(SELLER, "GET", `markets/BTC-USD/${target}`);
  // A read of the book waits for the live market feed, but starts no backfill.
  await waitUntil(async () => (await readMarket("book")).asks);
  for (const seat of SEATS) await rotateKeys(direct, seat);
  direct.runCommand(`order sell 1 BTC-USD --price 200 -a ${SELLER}`);
  await waitUntil(async () => (await readMarket("book")).asks?.length);
  await redirectNewConnections(venue, direct, fork);
  assert.deepEqual(await waitUntil(async () => (await readMarket("trades")).trades), []);
  venue.proxy.redirects.clear();
  const trade = await waitUntil(async () => (await readMarket("trades")).trades?.[0]);
  assert.equal(trade.price, "100");
});

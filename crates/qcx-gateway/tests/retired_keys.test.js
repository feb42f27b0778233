import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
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
  await waitUntil(
    async () => (await venue.sendRequest(SELLER, "GET", "health")).status === "healthy",
  );
  const forkPorts = listClientPorts(fork);
  listClientPorts(direct).forEach((port, index) =>
    venue.proxy.redirects.set(port, forkPorts[index]),
  );
  assertIncludes(await readReceipt(), { error: { code: "unavailable" } });
});

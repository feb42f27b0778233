/** A venue whose shards run on separate nodes, so that one can stall alone. */

import fs from "node:fs";
import { FREE_PORTS, SELLER, Venue } from "./harness.js";

/** By shard. */
export const PAIRS = ["BTC-USD", "SOL-USD"];

export function placeAsk(venue, id, shard) {
  return venue.placeOrder(id, "sell", "100", "1", { pair: PAIRS[shard] });
}

/** Nodes 0 to 3 run shard 0, and nodes 4 to 7 run shard 1. */
export function startCluster(context, markets = undefined, cellCount = 2) {
  const venue = new Venue();
  context.after(async () => {
    await venue.gateway?.sendSignal("SIGKILL");
    venue.runCommand("cluster down");
    fs.rmSync(venue.directory, { recursive: true, maxRetries: 3 });
  });
  if (markets) fs.writeFileSync(`${venue.directory}/markets.csv`, markets);
  venue.runCommand(`cluster up --cells ${cellCount}${markets ? " --markets markets.csv" : ""}`);
  return venue;
}

/** `SELLER` has escrow in both shards. */
export async function startVenue(context, markets = undefined) {
  const venue = startCluster(context, markets);
  for (const asset of ["BTC", "SOL"]) venue.runCommand(`deposit 1000 ${asset} -a ${SELLER}`);
  venue.runCommand(`gateway init -a ${SELLER} ${FREE_PORTS}`);
  await venue.startGateway();
  return venue;
}

export async function stallShard(venue, shard, run) {
  const nodes = [4 * shard, 4 * shard + 1, 4 * shard + 2];
  await venue.pauseNodes(...nodes);
  try {
    await run();
  } finally {
    nodes.forEach((index) => venue.signalNode(index, "SIGCONT"));
  }
}

/** Returns the records of the raw feeds of `SELLER`. */
export async function listRecords(venue) {
  const records = [];
  for (const shard of PAIRS.keys())
    for (let index = 1; ; index++) {
      const response = await venue.fetchResponse(SELLER, "GET", `receipts/${shard}-${index}`);
      if (response.status === 404) break;
      records.push(...(await response.json()).update.records);
    }
  return records;
}

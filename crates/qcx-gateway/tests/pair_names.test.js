/** A pair name that two shards list. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startVenue } from "./cells.js";
import { FixClient } from "./fix_client.js";
import {
  ChildProcess,
  EXECUTABLE,
  SELLER,
  TIMEOUT_MS,
  assertIncludes,
  waitUntil,
} from "./harness.js";
import { addProxiedGateway } from "./proxy.js";

/** How long a gateway that has just started waits for the other shards' listings. */
const SEARCH_TIMEOUT_MS = 1000;

/** Returns the name. The proxy keeps two commands in lockstep, so both pass the check of the name. */
async function listNameTwice(context, venue) {
  const { directory, proxy, gateway } = await addProxiedGateway(context, venue);
  await gateway.sendSignal("SIGKILL");
  fs.symlinkSync(venue.getPath("nodes"), `${directory}/qcx-local/nodes`);
  let attemptCount = 0;
  return waitUntil(async () => {
    const name = `NEW-${attemptCount++}`;
    const options = `--tick-size 1 --lot-size 1 -C qcx-local --json --timeout ${TIMEOUT_MS}ms`;
    proxy.setState("stalled");
    const commands = [0, 1].map((shard) => {
      const args = `admin list-pair SOL USD --name ${name} --shard ${shard} ${options}`.split(" ");
      return new ChildProcess(EXECUTABLE, args, directory).child;
    });
    await proxy.alternateUntil(() => commands.every(({ exitCode }) => exitCode !== null));
    return commands.every(({ exitCode }) => exitCode === 0) && name;
  });
}

test("a name that two shards list", async (context) => {
  const venue = await startVenue(context);
  const standby = await addProxiedGateway(context, venue, undefined, [0, 1, 2, 3]);
  await waitUntil(async () => (await standby.placeOrder("first", "sell", "100", "1")).order);
  await standby.gateway.sendSignal("SIGTERM");
  const pair = await listNameTwice(context, venue);
  const placeAsk = (target, id) => target.placeOrder(id, "sell", "100", "1", { pair });

  await context.test("is refused by a new gateway if the second shard is slow", async () => {
    standby.proxy.setState("stalled");
    const startTime = performance.now();
    await standby.startGateway();
    await standby.sendRequest(SELLER, "GET", "orders?pair=SOL-USD");
    const pending = standby.placeOrder("slow", "sell", "100", "1", { pair, time_in_force: "ioc" });
    await Promise.race([pending, sleep(SEARCH_TIMEOUT_MS / 4)]);
    standby.proxy.setState("open");
    const { error } = await pending;
    if (performance.now() - startTime < SEARCH_TIMEOUT_MS)
      assertIncludes(error, { code: "unknown_pair" });
  });

  // A gateway that cannot read shard 0 uses the listing of shard 1.
  await standby.gateway.sendSignal("SIGTERM");
  standby.proxy.setState("closed");
  await standby.startGateway();
  for (const id of ["rest", "fix"])
    await waitUntil(async () => (await placeAsk(standby, id)).order);
  await waitUntil(
    async () => (await venue.sendRequest(SELLER, "GET", `orders?pair=${pair}`)).error,
  );

  await context.test("is refused, except in a repetition", async () => {
    for (const { error } of [
      await placeAsk(venue, "new"),
      await venue.sendRequest(SELLER, "DELETE", `orders?pair=${pair}`),
      await venue.sendRequest(SELLER, "GET", `markets/${pair}/book`),
    ]) {
      assert.equal(error.code, "unknown_pair");
      assert.match(error.message, /listed in several shards/);
    }
    assertIncludes(await placeAsk(venue, "rest"), { duplicate: true });
  });

  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  await context.test("is named by a mass cancel that leaves its orders open", async () => {
    const [answer] = await client.assertExchange("q", "11=all|530=7", "35=j|380=4");
    assert.match(answer[58], RegExp(`${pair}.*listed in several shards`));
  });

  await context.test("blocks no cancellation of one order", async () => {
    assertIncludes(await venue.sendRequest(SELLER, "DELETE", "orders/client:rest"), {
      order: { status: "cancelled" },
    });
    await client.assertExchange("F", "11=other|41=fix|55=SOL-USD|54=2", "35=9");
    await client.assertExchange("F", `11=cancel|41=fix|55=${pair}|54=2`, "35=8|150=4");
  });
});

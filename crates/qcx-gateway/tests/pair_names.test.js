/** A pair that is listed outside the shard that its name determines. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { startVenue } from "./cells.js";
import { SELLER, assertIncludes, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";

/** Its name shard is shard 0. */
const PAIR = "NEW-USD";

test("a gateway resolves a reserved name only with the answer of its name shard", async (context) => {
  const venue = await startVenue(context);
  const standby = await addProxiedGateway(context, venue, undefined, [0, 1, 2, 3]);
  await standby.gateway.sendSignal("SIGTERM");
  venue.runCommand(`admin list-pair SOL USD --name ${PAIR} --shard 1 --tick-size 1 --lot-size 1`);
  const placeAsk = (target) => target.placeOrder("ask", "sell", "100", "1", { pair: PAIR });
  const { order } = await placeAsk(venue);
  assertIncludes(order, { pair: PAIR, status: "open" });

  standby.proxy.setState("closed");
  await standby.startGateway();
  const { error } = await standby.sendRequest(SELLER, "GET", `markets/${PAIR}/book`);
  assert.equal(error.code, "unavailable");

  standby.proxy.setState("open");
  const repetition = await waitUntil(async () => {
    const answer = await placeAsk(standby);
    assert.notEqual(answer.error?.code, "unknown_pair");
    return answer.order && answer;
  });
  assertIncludes(repetition, { duplicate: true, order: { order_id: order.order_id } });
});

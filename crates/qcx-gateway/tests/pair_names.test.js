/** A pair that is listed outside the shard that its name determines. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { startVenue } from "./cells.js";
import { FixClient } from "./fix_client.js";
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

  // The pair's own shard answers, so the order is not reported as absent.
  await waitUntil(
    async () => (await standby.sendRequest(SELLER, "GET", "orders/client:ask")).order_id,
  );
  const client = new FixClient(standby);
  await client.assertLogon("141=Y", "35=A");
  const state = `150=I|39=0|37=${order.order_id}`;
  await client.assertExchange("D", `97=Y|11=ask|55=${PAIR}|54=2|40=2|44=100|38=1`, state);
  await client.assertExchange("H", `11=ask|55=${PAIR}|54=2`, state);
  assertIncludes(await standby.sendRequest(SELLER, "GET", `orders/client:ask?pair=${PAIR}`), order);

  standby.proxy.setState("open");
  const repetition = await waitUntil(async () => {
    const answer = await placeAsk(standby);
    assert.notEqual(answer.error?.code, "unknown_pair");
    return answer.order && answer;
  });
  assertIncludes(repetition, { duplicate: true, order: { order_id: order.order_id } });
});

test("a pair keeps its spelling and its outcomes when it is listed again", async (context) => {
  const pair = "kBTC-USD";
  const venue = await startVenue(
    context,
    `pair,base,quote,tick_size,lot_size,shard\n${pair},BTC,USD,1,1,0\nSOL-USD,SOL,USD,1,1,1\n`,
  );
  const firstOrder = `order sell 1 ${pair} -p 5 -a ${SELLER} --id 1`;
  venue.runCommand(firstOrder);
  venue.runCommand(`admin delist ${pair}`);
  venue.runCommand(`admin list-pair BTC USD --name ${pair} --tick-size 1 --lot-size 1`);
  assertIncludes(venue.runCommand(firstOrder), { is_resubmission: true });
  assertIncludes(await venue.placeOrder("ask", "sell", "6", "1", { pair }), { order: { pair } });
});

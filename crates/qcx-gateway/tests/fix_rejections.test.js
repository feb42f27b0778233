/** A FIX rejection also holds for a repetition that arrives after its cause has ended. */

import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { SELLER, Venue, assertIncludes } from "./harness.js";

const formatAsk = (id, pair = "BTC-USD", price = "100") =>
  `11=${id}|55=${pair}|54=2|40=2|44=${price}|38=1`;
const setReadOnly = (config) => config.replace("read_only = false", "read_only = true");

async function logOn(venue) {
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  return client;
}

test("a rejection for a pair, shard or price holds on every gateway", async (context) => {
  const venue = await Venue.start(context);
  const client = await logOn(venue);
  const cases = [
    ["unlisted", "SOL-ETH", "100", 1],
    ["unregistered", "SOL-USD", "100", 99],
    ["off-tick", "BTC-USD", "100.001", 99],
  ];
  const assertRejections = async () => {
    for (const [id, pair, price, reason] of cases)
      await client.assertExchange("D", formatAsk(id, pair, price), `150=8|37=NONE|103=${reason}`);
  };
  await assertRejections();
  venue.runCommand(`deposit 10 SOL -a ${SELLER}`);
  venue.runCommand("admin list-pair SOL ETH --shard 1 --tick-size 0.01 --lot-size 0.01");
  venue.runCommand("admin set-tick-size BTC-USD 0.001");
  const other = await venue.addGateway(context);
  for (const gateway of [venue, other]) await gateway.sendRequest(SELLER, "GET", "markets");
  for (const [id, pair, price] of cases) {
    const placeAsk = (id) => other.placeOrder(id, "sell", price, "1", { pair });
    assertIncludes(await placeAsk(id), { error: { code: "not_executed" } });
    assertIncludes(await placeAsk(`new-${id}`), { httpStatus: 200 });
  }
  await assertRejections();
  for (const [id] of cases) await client.assertExchange("D", formatAsk(id), "150=0");
});

test("the rejections of a burst hold on every gateway", async (context) => {
  const [venue, orderCount] = [await Venue.start(context), 10_000];
  const assertBurst = async (gateway, expectedAnswer) => {
    const client = await logOn(gateway);
    for (let index = 0; index < orderCount; index++)
      client.sendMessage("D", formatAsk(index, "BTC-USD", "100.001"));
    await client.assertAnswers(...Array(orderCount).fill(expectedAnswer));
  };
  await assertBurst(venue, "150=8|37=NONE");
  venue.runCommand("admin set-tick-size BTC-USD 0.001");
  await assertBurst(await venue.addGateway(context), "150=C|37=NONE");
});

test("a read_only client's rejections outlast that setting", async (context) => {
  const venue = await Venue.start(context, setReadOnly);
  const assertRejections = async (client) => {
    await client.assertExchange("D", formatAsk("ask"), "150=8");
    await client.assertExchange("q", "11=all|530=7", "35=r|531=0");
  };
  const client = await logOn(venue);
  await assertRejections(client);
  await client.assertExchange("D", formatAsk("other"), "150=8");
  await venue.gateway.sendSignal("SIGKILL");
  const configPath = venue.getPath("gateway/gateway.toml");
  const config = fs.readFileSync(configPath, "utf8");
  fs.writeFileSync(configPath, config.replace("read_only = true", "read_only = false"));
  await venue.startGateway();
  await assertRejections(await logOn(venue));
  // A read_only client must not reserve the account's IDs.
  assertIncludes(await venue.placeOrder("other", "sell", "100", "1"), { httpStatus: 200 });
});

/** Rejects an order through a gateway whose key has only the read scope. */
async function rejectUnauthorizedOrder(context) {
  const venue = await Venue.start(context);
  const { public_key } = venue.runCommand("keygen qcx-local/gateway/api.key");
  venue.runCommand(`api-key add ${public_key} --scopes read -a ${SELLER}`);
  const limited = await venue.addGateway(context, (config) =>
    config.replace(/^key_file = .*/m, 'key_file = "api.key"'),
  );
  await (await logOn(limited)).assertExchange("D", formatAsk("ask"), "150=8");
  return { venue, limited };
}

test("a rejection for a missing scope outlasts the key", async (context) => {
  const { venue, limited } = await rejectUnauthorizedOrder(context);
  await limited.gateway.sendSignal("SIGKILL");
  fs.copyFileSync(venue.getPath("gateway/gateway.toml"), limited.getPath("gateway/gateway.toml"));
  await limited.startGateway();
  const client = await logOn(limited);
  await client.assertExchange("D", formatAsk("ask"), "150=8");
  await client.assertExchange("D", formatAsk("new"), "150=0");
});

test(
  "known issue: a FIX rejection for a missing permission holds on another gateway",
  { todo: true },
  async (context) => {
    const { venue } = await rejectUnauthorizedOrder(context);
    await (await logOn(venue)).assertExchange("D", formatAsk("ask"), "37=NONE");
  },
);

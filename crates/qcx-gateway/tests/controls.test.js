/** What the gateway's clients see of the custodians' and administrators' controls. */

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

/** The suffix of the name of a second client of `SELLER`. */
const OTHER_BOT = "other";

test("controls", async (context) => {
  const venue = await Venue.start(context, (config) =>
    config.replace("read_only", "bot = 1\nread_only"),
  );
  const readSeller = (target) => venue.sendRequest(SELLER, "GET", target);
  const session = new FixClient(venue);
  await session.assertLogon("141=Y", "35=A");
  const assertAsk = (id, price, expected) =>
    session.assertExchange("D", `11=${id}|55=BTC-USD|54=2|40=2|44=${price}|38=2`, expected);
  const assertRemoval = (id, cause) => session.assertAnswers(`150=4|11=${id}|58=${cause}`);

  await context.test("a bot's switch cancels only its own orders", async () => {
    venue.runCommand(`gateway add-client -a ${SELLER} --name account-${OTHER_BOT} --bot 2`);
    const order = createOrder("survivor", "sell", "500", "1");
    await waitUntil(
      async () => (await venue.sendRequest(OTHER_BOT, "POST", "orders", order)).order,
    );
    await assertAsk("bot", "500", "150=0");
    await venue.sendRequest(OTHER_BOT, "PUT", "dead-man-switch", {
      shard: 0,
      timeout_ms: 3_600_000,
    });
    await venue.sendRequest(SELLER, "PUT", "dead-man-switch", { shard: 0, timeout_ms: 1 });
    await assertRemoval("bot", "dead_man_switch");
    assertIncludes(await readSeller("orders"), { orders: [{ client_order_id: "survivor" }] });
    assertIncludes(await readSeller("account"), { bot: 1, shards: [{ dead_man_deadline: null }] });
    assert((await venue.sendRequest(OTHER_BOT, "GET", "account")).shards[0].dead_man_deadline);
  });

  await context.test("a frozen account loses its orders, and a reversal is listed", async () => {
    venue.runCommand(`account freeze -a ${SELLER}`);
    assertIncludes(await readSeller("orders/client:survivor"), { removal_cause: "account_frozen" });
    assertIncludes(await readSeller("account?pair=BTC-USD"), { shards: [{ is_frozen: true }] });
    await assertAsk("frozen", "500", "150=8|103=0");
    venue.runCommand(`account reverse-deposit 1 BTC -a ${SELLER}`);
    assertIncludes(await readSeller("deposits?limit=1"), {
      deposits: [{ kind: "deposit_reversal", amount: "1" }],
    });
    venue.runCommand(`account unfreeze -a ${SELLER}`);
  });

  await context.test("orders, books and candles continue after a tick change", async () => {
    const stream = await venue.openStream(BUYER);
    await stream.callMethod("subscribe", { channel: "bbo", pair: "BTC-USD" });
    for (const [price, nextTickSize] of [
      ["100.01", "0.001"],
      ["100.005", "5"],
    ]) {
      await assertAsk(price, price, "150=0");
      await venue.placeOrder(price, "buy", price, "1");
      await session.assertAnswers(`150=F|31=${price}`);
      assertIncludes(await readSeller("markets/BTC-USD/book"), { asks: [[price, "1"]] });
      await waitUntil(() => stream.listMessages("bbo").at(-1).ask?.[0] === price);
      venue.runCommand(`admin set-tick-size BTC-USD ${nextTickSize}`);
      await assertRemoval(price, "pair_delisted");
    }
    for (const target of [venue, await venue.addGateway(context)]) {
      const readTarget = (path) => target.sendRequest(SELLER, "GET", path);
      const trades = [{ price: "100.005" }, { price: "100.01" }];
      assertIncludes(await readTarget("markets/BTC-USD/trades"), { trades });
      assertIncludes(await readTarget("fills?pair=BTC-USD"), { fills: trades });
      assertIncludes(await readTarget("markets?pair=BTC-USD"), { markets: [{ tick_size: "5" }] });
      assertIncludes(await readTarget("tickers?pair=BTC-USD"), {
        tickers: [{ quote_volume: "200.015" }],
      });
      const { candles } = await readTarget("markets/BTC-USD/candles");
      assert.deepEqual([candles[0].open, candles.at(-1).close], ["100.01", "100.005"]);
    }
  });

  await context.test("a replaced key takes over without a restart", async () => {
    const stream = await venue.openStream(SELLER);
    await stream.callMethod("subscribe", { channel: "status" });
    const listForbiddenShards = () =>
      stream.messages.findLast(({ type }) => type === "status")?.forbidden_shards;
    await assertAsk("stolen", "500", "150=0");
    const { public_key } = venue.runCommand("keygen owner.key");
    venue.runCommand(`account set-owner-key ${public_key} -a ${SELLER}`);
    assertIncludes(await readSeller("orders"), { httpStatus: 403 });
    await waitUntil(() => listForbiddenShards()?.includes(0));
    for (const name of [SELLER, OTHER_BOT]) {
      fs.copyFileSync(`${venue.directory}/owner.key`, venue.getPath(`gateway/account-${name}.key`));
    }
    fs.appendFileSync(venue.getPath("gateway/gateway.toml"), "\n");
    await waitUntil(() => listForbiddenShards().length === 0);
    await assertRemoval("stolen", "owner_key_replaced");
    await assertAsk("last", "500", "150=0");
  });

  await context.test("a delisted pair rejects orders, but no mass cancel", async () => {
    venue.runCommand("admin delist BTC-USD");
    await assertRemoval("last", "pair_delisted");
    assertIncludes(await readSeller("markets?pair=BTC-USD"), { markets: [{ is_delisted: true }] });
    await assertAsk("delisted", "500", "150=8|103=1");
    await session.assertExchange("q", "11=all|530=7", "35=r|531=7|533=0");
  });
});

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { PAIRS, startCluster } from "./cells.js";
import { BUYER, FREE_PORTS, SELLER, Venue, assertIncludes, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";

/** Reads all pages of `target`, whose answers have the list `field`. */
async function listRows(venue, account, target, field) {
  const rows = [];
  let page;
  do {
    page = await venue.sendRequest(account, "GET", target + (page ? `&after=${page.next}` : ""));
    assertIncludes(page, { httpStatus: 200, complete_since: null });
    rows.push(...page[field]);
  } while (page.next);
  return rows;
}

test("history is paged by time, and is the same on a gateway with an empty disk", async (context) => {
  const venue = await Venue.start(context, (config) =>
    config.replaceAll("can_withdraw = false", "can_withdraw = true"),
  );
  venue.runCommand(`deposit 5 SOL -a ${SELLER}`);
  venue.runCommand(`deposit 70 USD --pair SOL-USD -a ${BUYER}`);
  const pairs = ["BTC-USD", "SOL-USD", "BTC-USD"];
  for (const [index, pair] of pairs.entries()) {
    for (const price of ["1", "2", "3"])
      await venue.placeOrder(`${index}-${price}`, "sell", price, "1", { pair });
    await venue.placeOrder(`bid-${index}`, "buy", "3", "3", { pair });
  }
  await venue.placeOrder("open", "buy", "1", "1");
  await venue.placeOrder("rejected", "buy", "1000000", "10");
  await venue.placeOrder("cancelled", "buy", "1", "1");
  for (const httpStatus of [200, 422]) {
    assertIncludes(await venue.sendRequest(BUYER, "DELETE", "orders/client:cancelled"), {
      httpStatus,
    });
  }
  const withdrawal = { client_order_id: "w", shard: 0, asset: "USD", amount: "5", address: "iban" };
  await venue.sendRequest(BUYER, "POST", "withdrawals", withdrawal);
  await venue.sendRequest(BUYER, "POST", "withdrawals", {
    ...withdrawal,
    client_order_id: "x",
    asset: "ETH",
  });
  const transfer = { client_order_id: "t", source_shard: 0, destination_shard: 1 };
  await venue.sendRequest(BUYER, "POST", "transfers", { ...transfer, asset: "USD", amount: "9" });

  const fills = await listRows(venue, BUYER, "fills?limit=100", "fills");
  assertIncludes(
    fills,
    pairs.flatMap((pair) => ["3", "2", "1"].map((price) => ({ pair, price }))),
  );
  const listTrades = (rows) => rows.map(({ trade_id, time }) => ({ trade_id, time }));
  for (const target of [venue, await venue.addGateway(context)]) {
    const listFills = (query, account = BUYER) =>
      listRows(target, account, `fills?limit=2${query}`, "fills");
    assert.deepEqual(await listFills(""), fills);
    assert.deepEqual(listTrades(await listFills("", SELLER)), listTrades(fills));
    for (const query of [
      "&pair=sol-usd",
      `&start_time=${fills[3].time}&end_time=${fills[0].time}`,
    ]) {
      assert.deepEqual(await listFills(query), fills.slice(3, 6));
    }
    const { trades } = await target.sendRequest(BUYER, "GET", "markets/SOL-USD/trades");
    assert.deepEqual(listTrades(trades), listTrades(fills.slice(3, 6)));
    assertIncludes(await listRows(target, BUYER, "closed-orders?limit=1", "orders"), [
      { status: "cancelled" },
      { status: "rejected", reject_reason: "insufficient_escrow" },
      ...[2, 1, 0].map((index) => ({ client_order_id: `bid-${index}`, status: "filled" })),
    ]);
    for (const [field, expected] of Object.entries({
      deposits: [
        { shard: 1, amount: "70" },
        { shard: 0, amount: "1000000" },
      ],
      withdrawals: [withdrawal],
      transfers: [
        { kind: "transfer_in", other_shard: 0 },
        { kind: "transfer_out", amount: "9" },
      ],
    })) {
      assertIncludes(await listRows(target, BUYER, `${field}?limit=1`, field), expected);
    }
  }
  for (const target of [
    "fills?limit=0",
    "fills?after=1",
    "fills?start_time=today",
    `fills?start_time=${fills[0].time}&end_time=${fills[3].time}`,
    "deposits?pair=BTC-USD",
  ]) {
    assertIncludes(await venue.sendRequest(BUYER, "GET", target), { httpStatus: 400 });
  }
});

test("pruned fills are reported as missing, and deposits remain", async (context) => {
  const venue = await Venue.start(context, (config) => config.replace("= 259200", "= 1"));
  await venue.placeOrder("ask", "sell", "100", "1");
  const { fills } = await venue.placeOrder("bid", "buy", "100", "1");
  const readPage = (target) => venue.sendRequest(BUYER, "GET", target);
  await waitUntil(async () => (await readPage("fills")).fills.length === 0);
  assert((await readPage("fills")).complete_since > fills[0].time);
  assertIncludes(await readPage("deposits"), {
    deposits: [{ asset: "USD" }],
    complete_since: null,
  });
});

test("no row appears later below one that a page has shown", async (context) => {
  const venue = startCluster(context);
  const fundSeller = (shard) =>
    venue.runCommand(`deposit 10 ${PAIRS[shard].slice(0, 3)} -a ${SELLER}`);
  for (const [shard, pair] of PAIRS.entries()) {
    fundSeller(shard);
    venue.runCommand(`deposit 1000 USD --pair ${pair} -a ${BUYER}`);
  }
  venue.runCommand(`gateway init -a ${SELLER} -a ${BUYER} ${FREE_PORTS}`);
  await venue.startGateway();
  const first = await addProxiedGateway(context, venue, undefined, [0, 1, 2, 3]);
  fs.symlinkSync(venue.getPath("nodes"), first.getPath("nodes"));
  const reader = await addProxiedGateway(context, first, undefined, [4, 5, 6, 7]);
  const proxies = [first.proxy, reader.proxy];
  const addRows = (shard) => {
    fundSeller(shard);
    venue.runCommand(`order sell 1 ${PAIRS[shard]} --price 1 -a ${SELLER}`);
    venue.runCommand(`order buy 1 ${PAIRS[shard]} --price 1 -a ${BUYER}`);
  };
  const lists = { fills: "fills", "closed-orders": "orders", deposits: "deposits" };
  for (const [target, field] of Object.entries(lists)) {
    await context.test(target, async () => {
      const readRows = (gateway) => listRows(gateway, SELLER, `${target}?limit=100`, field);
      await readRows(reader);
      // Shard 1 answers the page's read before its new row, and shard 0 after its later one.
      proxies[0].setState("requests-stalled");
      const page = readRows(reader);
      await sleep(500);
      proxies[1].setState("stalled");
      [1, 0].forEach(addRows);
      proxies[0].setState("open");
      await sleep(500);
      proxies[1].setState("open");
      assert.deepEqual(await page, await readRows(venue));
    });
  }
});

import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { waitForAnswers } from "./proxy.js";
import { applySettings } from "./settings.js";

test("a client above its rate limit can still cancel and repeat a request", async (context) => {
  const venue = await Venue.start(context, (config) =>
    config
      .replace(/request_timeout_ms.*/, "request_timeout_ms = 5000")
      .replace(/max_requests_per_second.*/, "max_requests_per_second = 1"),
  );
  const placeOrder = (id) => venue.placeOrder(id, "sell", "100", "0.01");
  const [{ order }, stream] = [await placeOrder("first"), await venue.openStream(SELLER)];
  let index = 0;
  for (const sendRequest of [
    () => placeOrder(`${++index}`),
    () => venue.sendRequest(SELLER, "GET", "balances"),
    () => stream.callMethod("place_order", createOrder(`${++index}`, "sell", "100", "0.01")),
    () => stream.callMethod("subscribe", { channel: "bbo", pair: "BTC-USD" }),
  ]) {
    const error = await waitUntil(async () => (await sendRequest()).error);
    assert.equal(error.code, "overloaded");
    assert.match(error.message, /max_requests_per_second = 1/);
  }
  assertIncludes(await placeOrder("first"), { order, duplicate: true });
  assertIncludes(await venue.sendRequest(SELLER, "DELETE", "orders/client:first"), {
    order: { status: "cancelled" },
  });
  assertIncludes(await venue.sendRequest(BUYER, "GET", "balances"), { httpStatus: 200 });
});

async function lowerAccountLimit(venue) {
  await venue.gateway.sendSignal("SIGKILL");
  venue.runCommand("cluster down");
  const limit = "\n[frontend]\naccount_limit = { per_second = 50, burst = 50 }\n";
  for (const index of [0, 1, 2, 3])
    fs.appendFileSync(venue.getPath(`nodes/node-${index}/node.toml`), limit);
  venue.runCommand("cluster up");
  await venue.startGateway();
}

test("a burst outside shard 0 gets the account's whole rate limit", async (context) => {
  const pair = "SOL-USD";
  const venue = await Venue.start(context, (config) =>
    config.replace(/request_timeout_ms.*/, "request_timeout_ms = 10000"),
  );
  venue.runCommand(`deposit 1000 SOL -a ${SELLER}`);
  await lowerAccountLimit(venue);
  assertIncludes(await venue.placeOrder("first", "sell", "100", "0.1", { pair }), {
    httpStatus: 200,
  });
  const stream = await venue.openStream(SELLER);
  // The limit admits 550 events before their deadline.
  const ids = Array.from({ length: 2000 }, (_, index) =>
    stream.sendCall("place_order", createOrder(`${index}`, "sell", "100", "0.1", { pair })),
  );
  const acceptedCount = (await waitForAnswers(stream, ids)).filter(({ result }) => result).length;
  assert(acceptedCount >= 100, `${acceptedCount} orders were accepted`);
});

test("a FIX connection is read while its cancellations of unknown orders are throttled", async (context) => {
  const venue = await Venue.start(context, applySettings({ request_timeout_ms: 10_000 }));
  await lowerAccountLimit(venue);
  await venue.placeOrder("first", "sell", "100", "1");
  const client = new FixClient(venue);
  await client.assertLogon("141=Y", "35=A");
  let [tail, hasHeartbeat] = ["", false];
  client.socket.on("data", (data) => {
    tail = tail.slice(-16) + data;
    hasHeartbeat ||= tail.includes("112=queued");
  });
  // A connection is not read at 32,768 unanswered requests. The excess would take 144 s to execute.
  for (let index = 0; index < 40_000; index++)
    client.sendMessage("F", `11=${index}|41=absent-${index}|55=BTC-USD|54=2`);
  client.sendMessage("1", "112=queued");
  await waitUntil(() => hasHeartbeat);
});

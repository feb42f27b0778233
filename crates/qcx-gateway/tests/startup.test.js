import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { testKnownIssue } from "./known_issues.js";
import { addProxiedGateway, waitForAnswers, waitUntilQueued } from "./proxy.js";
import { applySettings } from "./settings.js";

const ORDER_COUNT = 5000;
/** Less than the size of one order in a feed. */
const MAX_BYTES_PER_ORDER = 30;

testKnownIssue(
  "a new gateway's first order does not wait for the history",
  /^read \d+ bytes/,
  async (context) => {
    const venue = await addProxiedGateway(context, await Venue.start(context));
    const stream = await venue.openStream(SELLER);
    const placeAsk = (_, index) =>
      stream.sendCall(
        "place_order",
        createOrder(`${index}`, "sell", "100", "1", { time_in_force: "ioc" }),
      );
    await waitForAnswers(stream, Array.from({ length: ORDER_COUNT }, placeAsk));
    await venue.gateway.sendSignal("SIGKILL");
    fs.rmSync(venue.getPath("gateway/data"), { recursive: true });
    venue.proxy.replyByteCount = 0;
    await venue.startGateway();
    assertIncludes(await venue.placeOrder("new", "sell", "100", "1"), { httpStatus: 200 });
    const { replyByteCount } = venue.proxy;
    assert(replyByteCount < ORDER_COUNT * MAX_BYTES_PER_ORDER, `read ${replyByteCount} bytes`);
  },
);

test("SIGTERM stops a gateway whose requests wait for the nodes", async (context) => {
  const venue = await addProxiedGateway(context, await Venue.start(context));
  await venue.placeOrder("first", "sell", "100", "1");
  venue.proxy.setState("stalled");
  for (const id of ["connected", "never-connected"]) {
    const stream = await venue.openStream(SELLER);
    stream.sendCall("place_order", createOrder(id, "sell", "100", "1"));
    await waitUntilQueued(stream);
    const exit = venue.gateway.sendSignal("SIGTERM");
    await waitUntil(() => venue.gateway.child.exitCode !== null);
    assert.deepEqual(await exit, [0, null]);
    await venue.startGateway();
  }
});

test("an account subscription omits the history of a shard that is read later", async (context) => {
  const direct = await Venue.start(context);
  await direct.placeOrder("old", "sell", "100", "1");
  const venue = await addProxiedGateway(
    context,
    direct,
    applySettings({ request_timeout_ms: 1000 }),
  );
  await venue.gateway.sendSignal("SIGKILL");
  fs.rmSync(venue.getPath("gateway/data"), { recursive: true });
  venue.proxy.setState("stalled");
  await venue.startGateway();
  const [stream, replay] = [await venue.openStream(SELLER), await venue.openStream(SELLER)];
  await stream.callMethod("subscribe", { channel: "account" });
  await replay.callMethod("subscribe", { channel: "account", after: { 0: 0 } });
  await direct.placeOrder("new", "sell", "100", "1");
  venue.proxy.setState("open");
  for (const [client, expected] of [
    [stream, ["new"]],
    [replay, ["old", "new"]],
  ]) {
    const listIds = () =>
      client
        .listMessages("account")
        .flatMap(({ reports }) => reports.flatMap(({ order }) => order?.client_order_id ?? []));
    await waitUntil(() => listIds().includes("new"));
    assert.deepEqual(listIds(), expected);
  }
});

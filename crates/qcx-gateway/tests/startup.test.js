import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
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

testKnownIssue(
  "a standby sends no FIX report that the client has confirmed",
  /^the standby has sent the report again/,
  async (context) => {
    const venue = await Venue.start(context);
    const placeAsk = async (gateway, id) => {
      const client = new FixClient(gateway);
      const messages = client.recordMessages();
      client.sendMessage("A", `141=Y|98=0|108=30|554=${client.token}`);
      client.sendMessage("D", `11=${id}|55=BTC-USD|54=2|40=2|44=100|38=1`);
      await waitUntil(() => messages.some((fields) => fields[11] === id));
      return { client, messages };
    };
    const { client, messages } = await placeAsk(venue, "confirmed");
    const listFromReport = () => messages.slice(messages.findIndex((fields) => fields[11]));
    const request = await waitUntil(() => listFromReport().find((fields) => fields[35] === "1"));
    client.sendMessage("0", `112=${request[112]}`);
    client.sendMessage("5", "58=failover");
    await client.waitUntilClosed();
    const successor = await placeAsk(await venue.addGateway(context), "new");
    const isResent = successor.messages.some((fields) => fields[11] === "confirmed");
    assert(!isResent, "the standby has sent the report again");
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
  const { result } = await stream.callMethod("subscribe", { channel: "account" });
  const resumption = { channel: "account", after: { ...result.after, ...result.receipt_ids } };
  const [early, late] = [await venue.openStream(SELLER), await direct.openStream(SELLER)];
  await early.callMethod("subscribe", resumption);
  await replay.callMethod("subscribe", { channel: "account", after: { 0: 0 } });
  await direct.placeOrder("new", "sell", "100", "1");
  await late.callMethod("subscribe", resumption);
  venue.proxy.setState("open");
  for (const [client, expected] of [
    [stream, ["new"]],
    [early, ["new"]],
    [late, ["new"]],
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

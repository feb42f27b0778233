import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

test("a long list of orders is paged, and never truncated silently", async (context) => {
  const venue = await Venue.start(context);
  const stream = await venue.openStream(SELLER);
  const ids = Array.from({ length: 10_001 }, (_, index) => `${index}`);
  for (const id of ids) stream.sendCall("place_order", createOrder(id, "sell", "100", "0.0001"));
  await waitUntil(() => stream.messages.length === ids.length);
  const listOrders = (query) => venue.sendRequest(SELLER, "GET", `orders?${query}`);
  for (const query of ["", "limit=0", "limit=10001", "limit=1&after=x"]) {
    assertIncludes(await listOrders(query), { httpStatus: 400 });
  }
  assertIncludes(await listOrders("pair=ETH-USD"), { orders: [] });
  const pages = [await listOrders("limit=4000")];
  while (pages.at(-1).next) pages.push(await listOrders(`limit=4000&after=${pages.at(-1).next}`));
  assert.deepEqual(
    pages.flatMap(({ orders }) => orders.map((order) => order.client_order_id)),
    ids,
  );
});

test("one token cannot hold every connection", async (context) => {
  const venue = await Venue.start(context);
  await venue.gateway.sendSignal("SIGKILL");
  await venue.startGateway("prlimit", "--nofile=256");
  const streams = await Promise.all(Array.from({ length: 32 }, () => venue.openStream(SELLER)));
  for (let index = 0; index < 64; index++) {
    await assert.rejects(venue.openStream(SELLER), /429/);
    assertIncludes(await venue.sendRequest(SELLER, "GET", "balances"), { httpStatus: 429 });
  }
  const anonymous = await venue.openStream();
  anonymous.sendCall("authenticate", { token: venue.getToken(SELLER) });
  await once(anonymous.socket, "close");
  assert.match(anonymous.messages[0].error.message, /32 connections/);
  assertIncludes(await venue.sendRequest(BUYER, "GET", "balances"), { httpStatus: 200 });
  streams[0].socket.close();
  await waitUntil(async () => (await venue.sendRequest(SELLER, "GET", "balances")).balances);
});

test("connections without a token cannot fill a listener", async (context) => {
  const venue = await Venue.start(context);
  await venue.gateway.sendSignal("SIGKILL");
  await venue.startGateway("prlimit", "--nofile=256");
  const [stream, session] = [await venue.openStream(SELLER), new FixClient(venue)];
  await session.assertLogon("141=Y", "35=A");
  // Each listener holds 64 connections, so these would occupy it for longer than the test's timeout.
  for (const [address, count] of [
    [venue.addresses.http_address, 130],
    [venue.addresses.fix_address, 450],
  ]) {
    const options = { port: address.split(":")[1], host: "127.0.0.1", localAddress: "127.0.0.2" };
    const sockets = Array.from({ length: count }, () => net.connect(options).on("error", () => {}));
    context.after(() => sockets.forEach((socket) => socket.destroy()));
    await Promise.all(sockets.map((socket) => once(socket, "connect")));
  }
  let balances;
  const request = venue.sendRequest(BUYER, "GET", "balances").then((body) => (balances = body));
  await Promise.race([request, waitUntil(() => balances)]);
  await new FixClient(venue, BUYER).assertLogon("141=Y", "35=A");
  assertIncludes(await stream.callMethod("subscribe", { channel: "status" }), { type: "result" });
  await session.assertExchange("1", "112=alive", "35=0");
});

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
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

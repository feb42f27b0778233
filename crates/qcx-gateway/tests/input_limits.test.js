/** A listener bounds what a connection holds and logs, from its first byte. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import net from "node:net";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";
import { addProxiedGateway } from "./proxy.js";

test("oversized input is refused without the nodes, and logs few lines", async (context) => {
  const venue = await addProxiedGateway(context, await Venue.start(context));
  await venue.gateway.sendSignal("SIGKILL");
  await venue.startGateway("sh", "-c", 'QCX_LOG=warn exec "$@" 2>gateway.log', "sh");
  const session = new FixClient(venue);
  await session.assertLogon("141=Y", "35=A");
  session.socket.write("8=FIX".repeat(10_000) + "x".repeat(100));
  for (let count = 0; count < 100; count++) session.sendMessage("3", "45=1");
  await session.assertExchange("1", "112=end", "35=0|112=end");
  const log = fs.readFileSync(`${venue.directory}/gateway.log`, "utf8");
  assert(log.match(/skipped FIX input/g).length <= 14);
  assert.equal(log.match(/rejected a message/g).length, 7);

  venue.proxy.setState("stalled");
  const [stream, name] = [await venue.openStream(SELLER), "A".repeat(129)];
  const order = createOrder("long", "sell", "100", "1", { pair: name });
  for (const [code, ...call] of [
    ["unknown_pair", "place_order", order],
    ["unknown_pair", "cancel_all_orders", { pair: name }],
    ["unknown_pair", "cancel_order", { pair: name }, "client:a"],
    ["invalid_request", "cancel_order", {}, `client:${name}`],
  ])
    assertIncludes(await stream.callMethod(...call), { error: { code } });

  const readStatus = (size) =>
    fetch(`http://${venue.addresses.http_address}/openapi.json`, {
      headers: { Padding: "a".repeat(size) },
    }).then(
      (response) => response.status,
      // The gateway closes the connection with unread input, so a reset can discard the answer.
      () => 431,
    );
  assert.deepEqual([await readStatus(60_000), await readStatus(300_000)], [200, 431]);
});

test("a connection counts for its address before its TLS handshake", async (context) => {
  const venue = await Venue.start(context);
  const command = "req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout key.pem -out chain.pem";
  execFileSync("openssl", command.split(" "), { cwd: venue.getPath("gateway"), stdio: "pipe" });
  await venue.gateway.sendSignal("SIGKILL");
  fs.appendFileSync(
    venue.getPath("gateway/gateway.toml"),
    `
[tls]
certificate_file = "chain.pem"
key_file = "key.pem"
[public]
listen_address = "127.0.0.1:0"
max_connections = 20
max_connections_per_address = 2
`,
  );
  await venue.startGateway();
  // Without the limit, 20 connections would close every 10 s, and these would outlast the timeout.
  const port = venue.addresses.public_address.split(":")[1];
  const sockets = Array.from({ length: 200 }, () =>
    net
      .connect(port, "127.0.0.1")
      .on("error", () => {})
      .resume(),
  );
  context.after(() => sockets.forEach((socket) => socket.destroy()));
  await waitUntil(() => sockets.filter((socket) => !socket.closed).length <= 2);
});

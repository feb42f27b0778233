import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { text as readText } from "node:stream/consumers";
import { test } from "node:test";
import tls from "node:tls";
import WebSocket from "ws";
import { FREE_PORTS, SELLER, Venue, createOrder, encodeFixMessage } from "./harness.js";

test("REST, WebSocket and FIX use TLS, and a silent client blocks nobody", async (context) => {
  const venue = await Venue.start(context);
  const options = { cwd: venue.directory, encoding: "utf8", stdio: "pipe" };
  const runOpenssl = (command) => execFileSync("openssl", command.split(/\s+/), options);
  runOpenssl(`req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway
    -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out certificate.pem`);
  await venue.gateway.sendSignal("SIGTERM");
  fs.rmSync(venue.getPath("gateway/gateway.toml"));
  venue.runCommand(
    `gateway init -a ${SELLER} ${FREE_PORTS} --tls-certificate certificate.pem --tls-key key.pem`,
  );
  await venue.startGateway();
  const { http_address, fix_address } = venue.addresses;
  const silentSocket = net.connect(http_address.split(":")[1], "127.0.0.1");
  await once(silentSocket, "connect");

  const Authorization = `Bearer ${venue.getToken(SELLER)}`;
  const body = JSON.stringify(createOrder("ask", "sell", "100", "1"));
  const curlArgs = ["-s", "--cacert", "certificate.pem", "-H", `Authorization: ${Authorization}`];
  const postOrder = (scheme) =>
    spawnSync("curl", [...curlArgs, "-d", body, `${scheme}://${http_address}/v1/orders`], options);
  assert.notEqual(postOrder("http").status, 0);
  assert.equal(JSON.parse(postOrder("https").stdout).duplicate, false);
  silentSocket.destroy();

  const ca = fs.readFileSync(`${venue.directory}/certificate.pem`);
  const stream = new WebSocket(`wss://${http_address}/v1/ws`, { ca, headers: { Authorization } });
  await once(stream, "open");
  stream.send(JSON.stringify({ id: 1, method: "cancel_order", order: "client:ask" }));
  assert.equal(JSON.parse((await once(stream, "message"))[0]).result.order.status, "cancelled");
  stream.terminate();

  const socket = tls.connect(Number(fix_address.split(":")[1]), "127.0.0.1", { ca });
  socket.write(encodeFixMessage("A", `34=1|98=0|108=30|554=${venue.getToken(SELLER)}`));
  socket.write(encodeFixMessage("5", "34=2"));
  assert.match(await readText(socket), /35=A.*35=5/);

  await venue.gateway.sendSignal("SIGTERM");
  runOpenssl("genpkey -algorithm ed25519 -out key.pem");
  await venue.startGateway();
  assert.match(JSON.stringify(venue.addresses), /not usable as the key of .*certificate.pem/);
});

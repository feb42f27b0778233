import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, assertIncludes, createOrder, waitUntil } from "./harness.js";

test("clients are added, changed and removed without a restart", async (context) => {
  const NEW_ACCOUNT = 3;
  const venue = await Venue.start(context);
  const waitForStatus = (account, expected) =>
    waitUntil(
      async () => (await venue.sendRequest(account, "GET", "orders")).httpStatus === expected,
    );
  const [session, stream] = [new FixClient(venue), await venue.openStream(BUYER)];
  await session.assertLogon("141=Y", "35=A");

  venue.runCommand(`deposit 2 BTC -a ${NEW_ACCOUNT}`);
  venue.runCommand(`gateway add-client -a ${NEW_ACCOUNT}`);
  await waitForStatus(NEW_ACCOUNT, 200);
  const order = createOrder("ask", "sell", "100", "1");
  assertIncludes(await venue.sendRequest(NEW_ACCOUNT, "POST", "orders", order), {
    httpStatus: 200,
  });
  const newSession = new FixClient(venue, NEW_ACCOUNT);
  await newSession.assertLogon("141=Y", "35=A");
  await newSession.assertExchange("F", "11=cancel|41=ask|55=BTC-USD|54=2", "150=4");
  await session.assertExchange("D", "11=ask|55=BTC-USD|54=2|40=2|44=100|38=1", "150=0");

  const configPath = venue.getPath("gateway/gateway.toml");
  const config = fs.readFileSync(configPath, "utf8");
  for (const name of [`account-${SELLER}`, "../outside"]) {
    assert.throws(() => venue.runCommand(`gateway add-client -a ${SELLER} --name ${name}`));
  }
  assert.equal(fs.readFileSync(configPath, "utf8"), config);

  const staleSession = new FixClient(venue);
  fs.writeFileSync(venue.getPath(`gateway/account-${SELLER}.token`), "t".repeat(32));
  fs.writeFileSync(configPath, config);
  await session.waitUntilClosed();
  await staleSession.assertLogon("141=Y");
  await staleSession.waitUntilClosed();
  await staleSession.assertAnswers();
  assertIncludes(await stream.callMethod("place_order", createOrder("bid", "buy", "100", "1")), {
    result: { order: { status: "filled" } },
  });
  await new FixClient(venue).assertLogon(
    `34=${session.nextSequence}`,
    "35=A",
    "150=0|97=Y",
    "150=F|11=ask",
  );

  const isClosed = once(stream.socket, "close");
  const sections = config.split(/(?=\[\[clients)/);
  fs.writeFileSync(
    configPath,
    sections.filter((text) => !text.includes(`account-${BUYER}`)).join(""),
  );
  await isClosed;
  await waitForStatus(BUYER, 401);
});

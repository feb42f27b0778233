/** A FIX order above the rate limit gets a final report. */

import { test } from "node:test";
import { FixClient } from "./fix_client.js";
import { TIMEOUT_MS, Venue, waitUntil } from "./harness.js";

async function assertFinalReports(context, orderCount) {
  const settings = (config) => config.replace("= 50000", "= 1").replace(`${TIMEOUT_MS}`, "10000");
  const client = new FixClient(await Venue.start(context, settings));
  await client.assertLogon("141=Y", "35=A");
  let [partialMessage, finalCount] = ["", 0];
  client.socket.on("data", (data) => {
    const messages = (partialMessage + data).split("\x0110=");
    partialMessage = messages.pop();
    finalCount += messages.filter((message) => /\D150=[08C]/.test(message)).length;
  });
  for (let index = 0; index < orderCount; index++)
    client.sendMessage("D", `11=${index}|55=BTC-USD|54=2|40=2|44=100|38=0.01`);
  await waitUntil(
    () => finalCount >= orderCount,
    () => `${finalCount} final reports`,
  );
}

test("every FIX order of a burst gets a final report", (context) =>
  assertFinalReports(context, 1500));

test("known issue: every FIX order of a flood gets a final report", { todo: true }, (context) =>
  assertFinalReports(context, 17_000),
);

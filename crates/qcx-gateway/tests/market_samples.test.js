/** Open bugs of the market data channels. */

import assert from "node:assert/strict";
import { BUYER, Venue, waitUntil } from "./harness.js";
import { testKnownIssue } from "./known_issues.js";
import { addProxiedGateway } from "./proxy.js";

testKnownIssue(
  "the markets channel shows a change that is replaced between two samples",
  /^the channel omits a change of the fee/,
  async (context) => {
    const direct = await Venue.start(context);
    const venue = await addProxiedGateway(context, direct);
    const stream = await venue.openStream(BUYER);
    await stream.callMethod("subscribe", { channel: "markets" });
    const listMarkets = () => stream.listMessages("markets").flatMap((it) => it.markets ?? []);
    const hasFee = (ppm) => listMarkets().some((market) => market.taker_fee_ppm === ppm);
    await waitUntil(() => listMarkets().some((market) => market.pair === "BTC-USD"));
    // The gateway takes no sample between these changes, however long they take.
    venue.proxy.setState("closed");
    for (const ppm of [75, 76, 77, 78])
      direct.runCommand(`admin set-rules BTC-USD --taker-fee-ppm ${ppm}`);
    venue.proxy.setState("open");
    await waitUntil(() => hasFee(78));
    assert([75, 76, 77].every(hasFee), "the channel omits a change of the fee");
  },
);

/** What a gateway without trading clients costs the venue. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { SELLER, TIMEOUT_MS, Venue, waitUntil } from "./harness.js";

/** Exceeds the number of blocks that the gateway's start and the deposits still commit. */
const MAX_BLOCK_COUNT = 30;

test("an idle gateway adds no blocks", async (context) => {
  const venue = await Venue.start(context);
  // The gateway answers from its last probe, so this request causes no read at the venue.
  const readHeight = async () =>
    Number((await venue.sendRequest(SELLER, "GET", "health")).shards[0].height);
  const initialHeight = await waitUntil(readHeight);
  for (let elapsedMs = 0; elapsedMs < TIMEOUT_MS; elapsedMs += 500) {
    await sleep(500);
    const blockCount = (await readHeight()) - initialHeight;
    assert(blockCount <= MAX_BLOCK_COUNT, `the idle group committed ${blockCount} blocks`);
  }
});

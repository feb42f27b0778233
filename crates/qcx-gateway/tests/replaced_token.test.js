/** A replaced token reads nothing that happens after its replacement. */

import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { test } from "node:test";
import { SELLER, Venue, createOrder, waitUntil } from "./harness.js";

test(
  "known issue: a replaced token reads no outcome of a later order",
  { todo: true },
  async (context) => {
    const venue = await Venue.start(context);
    const headers = { Authorization: `Bearer ${venue.getToken(SELLER)}` };
    const url = `http://${venue.addresses.http_address}/v1/orders`;
    const request = http.request(url, {
      method: "POST",
      headers: { ...headers, Expect: "100-continue" },
    });
    const response = once(request, "response");
    await once(request, "continue");
    fs.writeFileSync(venue.getPath(`gateway/account-${SELLER}.token`), "ab".repeat(32));
    fs.appendFileSync(venue.getPath("gateway/gateway.toml"), "\n");
    await waitUntil(async () => (await fetch(url, { headers })).status === 401);
    await venue.placeOrder("later", "sell", "100", "1");
    request.end(JSON.stringify(createOrder("later", "sell", "100", "1")));
    const [answer] = await response;
    answer.resume();
    assert.notEqual(answer.statusCode, 200);
  },
);

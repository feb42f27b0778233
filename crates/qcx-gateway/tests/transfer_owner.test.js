import assert from "node:assert/strict";
import { test } from "node:test";
import { BUYER, Venue, assertIncludes } from "./harness.js";

test("a transfer to another owner of the account number is refused", async (context) => {
  const venue = await Venue.start(context);
  venue.runCommand(`deposit 1 USD --shard 1 -a ${BUYER}`);
  const [ownerKey, apiKey] = ["other.key", "qcx-local/gateway/api.key"].map(
    (path) => venue.runCommand(`keygen ${path}`).public_key,
  );
  venue.runCommand(`account set-owner-key ${ownerKey} -a ${BUYER} --shard 1`);
  for (const options of ["--shard 0", "--shard 1 --key other.key"])
    venue.runCommand(`api-key add ${apiKey} --scopes read,withdraw -a ${BUYER} ${options}`);
  const gateway = await venue.addGateway(context, (config) =>
    config
      .replace(`account-${BUYER}.key`, "api.key")
      .replaceAll("can_withdraw = false", "can_withdraw = true"),
  );
  const body = {
    client_order_id: "t",
    source_shard: 0,
    destination_shard: 1,
    asset: "USD",
    amount: "1",
  };
  const answer = await gateway.sendRequest(BUYER, "POST", "transfers", body);
  assertIncludes(answer, { httpStatus: 403 });
  assert.match(answer.error.message, /another owner key/);
});

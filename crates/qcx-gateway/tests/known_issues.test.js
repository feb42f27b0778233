import assert from "node:assert/strict";
import { test } from "node:test";
import { assertKnownFailure } from "./known_issues.js";

test("an expected failure passes only with its stated cause", async () => {
  await assertKnownFailure(/no report/, async () => assert.fail("no report for order 7"));
  for (const [runTest, message] of [
    [() => {}, /did not occur/],
    [() => assert.fail("the venue did not start"), /the venue did not start/],
    [() => Promise.reject(new TypeError("no report is defined")), /TypeError/],
  ]) {
    await assert.rejects(assertKnownFailure(/no report/, runTest), message);
  }
});

test("an expected failure needs a pattern that names its cause", async () => {
  for (const pattern of [/.*/, "no report", undefined]) {
    await assert.rejects(assertKnownFailure(pattern, assert.fail), /must be a RegExp/);
  }
});

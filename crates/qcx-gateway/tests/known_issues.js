/** Strict expected failures, for the tests of the open bugs in the README. */

import assert from "node:assert/strict";
import { test } from "node:test";

/**
 * Passes only if `runTest` throws an `AssertionError` whose message matches `expectedMessage`.
 * Node's `todo` option cannot replace this, because it also accepts a pass and a broken setup.
 */
export async function assertKnownFailure(expectedMessage, runTest) {
  assert(
    expectedMessage instanceof RegExp && !expectedMessage.test(""),
    `expectedMessage must be a RegExp that names the cause, but is ${expectedMessage}`,
  );
  try {
    await runTest();
  } catch (error) {
    if (error instanceof assert.AssertionError && expectedMessage.test(error.message)) return;
    throw new Error(`expected an assertion failure that matches ${expectedMessage}: ${error}`, {
      cause: error,
    });
  }
  throw new Error("the known issue did not occur; if it is fixed, make this an ordinary test");
}

/**
 * Declares the test "known issue: `name`". `runTest` asserts the correct behavior, and
 * `expectedMessage` must match only the message of the assertion that the bug breaks.
 */
export function testKnownIssue(name, expectedMessage, runTest) {
  test(`known issue: ${name}`, (context) =>
    assertKnownFailure(expectedMessage, () => runTest(context)));
}

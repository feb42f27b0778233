import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { createClockWrapper } from "./clock.js";
import { EXECUTABLE } from "./harness.js";

test("a node refuses to start with a wall clock before 1970", () => {
  const [executable, ...args] = createClockWrapper("@1960-01-01 00:00:00");
  const result = spawnSync(executable, [...args, EXECUTABLE, "node"], { encoding: "utf8" });
  assert.equal(result.status, 1);
  assert.match(result.stderr, /the wall clock is before 1970/);
});

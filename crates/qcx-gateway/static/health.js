/** The health of each operator and shard. */

import { fetchJson } from "./api.js";
import { createRow, createSpan, setContent } from "./dom.js";
import { formatDecimal, formatLabel } from "./format.js";

/** @param {string} status */
export function createStatus(status, label = formatLabel(status)) {
  return createSpan(`status ${status}`, label);
}

export async function refreshHealth() {
  /** @type {Health | undefined} */
  const health = await fetchJson("health").catch(() => undefined);
  const operators = (health?.operators ?? []).map(({ name, status, errors }) =>
    Object.assign(createRow(name, createStatus(status)), { title: errors.join("\n") }),
  );
  const shards = (health?.shards ?? []).map((shard) => {
    const row = createRow(
      createStatus(shard.status, `${shard.shard}`),
      `${shard.connected_operators.length} of ${operators.length}`,
      formatDecimal(`${shard.sequence}`),
      shard.status === "unavailable" ? "failed" : `${(shard.read_latency_us / 1000).toFixed(1)} ms`,
    );
    return Object.assign(row, { title: `${formatLabel(shard.status)}, block ${shard.height}` });
  });
  setContent(
    "venue-status",
    health ? createStatus(health.status) : createStatus("degraded", "Unknown"),
  );
  setContent("operators", ...operators);
  setContent("shards", ...shards);
}

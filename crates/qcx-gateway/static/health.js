/** The health of each operator and shard. */

import { fetchJson } from "./api.js";
import { createRow, createSpan, getElement, setContent } from "./dom.js";
import { formatDecimal, formatLabel } from "./format.js";

const HEALTH_TIMEOUT_MS = 5000;

/** @type {{isConnected?: boolean, shard?: number, health?: Health}} */
const connection = {};

/** @param {string} status */
function createStatus(status, label = formatLabel(status)) {
  return createSpan(`status ${status}`, label);
}

function describeConnection() {
  const { isConnected, health } = connection;
  if (isConnected === undefined || !("health" in connection))
    return createStatus("degraded", "Waiting for the venue");
  if (!isConnected) return createStatus("unavailable", "Reconnecting");
  if (!health) return createStatus("unavailable", "Gateway not responding");
  const stalled = health.shards.filter(({ status }) => status === "unavailable");
  if (stalled.length === 0) return createStatus("healthy", "Connected");
  if (stalled.length === health.shards.length)
    return createStatus("unavailable", "Venue not responding");
  return stalled.some(({ shard }) => shard === connection.shard)
    ? createStatus("unavailable", `Shard ${connection.shard} not responding`)
    : createStatus("degraded", `Other shards not responding: ${stalled.length}`);
}

/**
 * Updates the header, and dims the selected pair's data while it may be stale.
 * @param {typeof connection} changes
 */
export function updateConnection(changes) {
  Object.assign(connection, changes);
  const status = describeConnection();
  getElement("console").classList.toggle("stale", status.classList.contains("unavailable"));
  // Screen readers announce each replacement in a live region.
  if (status.textContent !== getElement("connection").textContent) setContent("connection", status);
}

export async function refreshHealth() {
  const signal = AbortSignal.timeout(HEALTH_TIMEOUT_MS);
  /** @type {Health | undefined} */
  const health = await fetchJson("health", "GET", undefined, signal).catch(() => undefined);
  updateConnection({ health });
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

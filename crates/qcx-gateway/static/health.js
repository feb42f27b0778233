/** The health of each operator and shard. */

import { fetchHealth, toApiError } from "./api.js";
import { createRow, createSpan, getElement, setContent } from "./dom.js";
import { formatDecimal, formatLabel } from "./format.js";

const HEALTH_TIMEOUT_MS = 5000;

/** @type {{isConnected?: boolean, shard?: number, health?: Health, unavailableShards?: number[], shardCount?: number}} */
const connection = {};

/** @param {string} status */
function createStatus(status, label = formatLabel(status)) {
  return createSpan(`status ${status}`, label);
}

function describeConnection() {
  const { isConnected, health } = connection;
  if (isConnected === undefined || !("health" in connection))
    return createStatus("degraded", "Waiting for the venue");
  // Reads that wait for the venue can take all of the browser's HTTP connections, so the health
  // request can fail although the gateway answers on the WebSocket.
  const stalled =
    health?.shards.filter(({ status }) => status === "unavailable").map(({ shard }) => shard) ??
    connection.unavailableShards ??
    [];
  if (stalled.length === connection.shardCount)
    return createStatus("unavailable", "Venue not responding");
  if (stalled.some((shard) => shard === connection.shard))
    return createStatus("unavailable", `Shard ${connection.shard} not responding`);
  if (!health && stalled.length === 0) return createStatus("unavailable", "Gateway not responding");
  if (!isConnected) return createStatus("unavailable", "Reconnecting");
  return stalled.length === 0
    ? createStatus("healthy", "Connected")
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

/**
 * Returns to the sign-in page if the token was revoked. The promise then stays pending, so that no
 * second reload interrupts the first.
 * @param {unknown} error
 * @returns {Promise<undefined>}
 */
async function handleHealthError(error) {
  if (toApiError(error).code === "unauthenticated") await new Promise(() => location.reload());
}

export async function refreshHealth() {
  const signal = AbortSignal.timeout(HEALTH_TIMEOUT_MS);
  const health = await fetchHealth(signal).catch(handleHealthError);
  updateConnection({ health, shardCount: health?.shards.length ?? connection.shardCount });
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

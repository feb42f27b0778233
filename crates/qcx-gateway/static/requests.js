/**
 * Sends trading requests, and tracks each one until its outcome is known.
 *
 * Every attempt has a deadline. After it, a repetition cannot execute, so the gateway's answer to
 * one is either the original outcome or the proof that no attempt has executed.
 */

import { estimateGatewayTime, fetchJson, getToken, toApiError } from "./api.js";
import { createSpan } from "./dom.js";
import { formatLabel } from "./format.js";
import { describeClosedTarget, describeOutcome, describeSelfTrades } from "./outcomes.js";
import { clearReceipt, showReceipt } from "./receipt.js";
import { addNotice, hasNotice, isDisplayed, selectResult, showStatus } from "./results.js";

/** The gateway's default `request_timeout_ms`. */
const ATTEMPT_LIFETIME_MS = 10_000;

/** @type {Map<string, TradingRequest>} The requests that may have executed, by ID. */
const unresolvedRequests = new Map();
/**
 * The displayed requests that have an outcome, by ID.
 * @type {Map<string, {request: TradingRequest, outcome: Outcome, durationMs?: number, selfTrades?: Order[]}>}
 */
const results = new Map();

/** The key includes the token, so that no request is repeated for another account. */
function getStorageKey() {
  return `qcx-attempts-${getToken()}`;
}

function saveRequests() {
  sessionStorage.setItem(getStorageKey(), JSON.stringify([...unresolvedRequests.values()]));
}

export function listUnresolvedLabels() {
  return [...unresolvedRequests.values()].map(({ label }) => label);
}

/** Shows the requests that were unresolved when the page was unloaded. */
export function restoreRequests() {
  for (const request of JSON.parse(sessionStorage.getItem(getStorageKey()) ?? "[]")) {
    unresolvedRequests.set(request.id, request);
    showUnknown(request, "no outcome arrived before the reload.");
  }
}

/** @param {TradingRequest} request */
function stopTracking(request) {
  unresolvedRequests.delete(request.id);
  saveRequests();
}

/** @type {(request: TradingRequest, explanation: string) => void} */
function showUnknown(request, explanation) {
  // The retry has the same client_order_id, so the request cannot execute twice.
  addNotice(request, {
    onDismiss: () => stopTracking(request),
    onRetry: () => executeRequest(request),
  });
  showStatus(request, createSpan("degraded", `Unknown: ${explanation}`), true);
}

/** @type {(request: TradingRequest, status: HTMLElement) => void} */
function resolveRequest(request, status) {
  stopTracking(request);
  showStatus(request, status, false);
}

/**
 * The gateway's answer and the account feed each supply a part of the result, in either order.
 * @type {(request: TradingRequest, changes: {outcome: Outcome, durationMs?: number, selfTrades?: Order[]}) => void}
 */
function showOutcome(request, changes) {
  const result = { request, ...results.get(request.id), ...changes };
  results.set(request.id, result);
  const status = describeOutcome(result.outcome);
  if (result.outcome.reject_reason === "insufficient_escrow")
    status.append(request.fundingHint ?? "");
  if (result.selfTrades?.length) status.append(describeSelfTrades(result.selfTrades));
  if (result.durationMs !== undefined)
    status.append(createSpan("muted", ` Final after ${result.durationMs} ms.`));
  resolveRequest(request, status);
}

/** @type {(request: TradingRequest) => Promise<Outcome & {receipt_id: string}>} */
function sendAttempt({ id, method, path, parameters, deadline = 0 }) {
  const values = { ...parameters, client_order_id: id, deadline: new Date(deadline).toISOString() };
  if (method === "POST") return fetchJson(path, method, values);
  return fetchJson(`${path}?${new URLSearchParams(values)}`, method);
}

/**
 * Shows an error that is the last word on `request`.
 * @type {(request: TradingRequest, error: import("./api.js").ApiError) => Promise<void>}
 */
async function showFinalError(request, { code, message, reason, receiptId }) {
  let text = `${formatLabel(code)}: ${message}.`;
  if (code === "deadline_exceeded") text = "Not executed: its deadline has passed.";
  else if (reason === "insufficient_escrow") text += request.fundingHint ?? "";
  // An account's first funds in a shard register it there.
  else if (code === "forbidden" && request.fundingHint)
    text = `Not executed: ${message}.${request.fundingHint}`;
  /** @type {Order | undefined} */
  const target =
    request.targetId && receiptId
      ? await fetchJson(request.path).catch(() => undefined)
      : undefined;
  const isClosed = target?.open_quantity === "0";
  resolveRequest(request, isClosed ? describeClosedTarget(target) : createSpan("error", text));
}

/**
 * Sends an attempt with a new deadline. Returns whether the request succeeded.
 * @param {TradingRequest} request
 */
async function executeRequest(request) {
  const isFirstAttempt = request.deadline === undefined;
  const deadline = Math.max(
    estimateGatewayTime() + ATTEMPT_LIFETIME_MS,
    (request.deadline ?? 0) + 1,
  );
  unresolvedRequests.set(request.id, Object.assign(request, { deadline }));
  saveRequests();
  selectResult(request);
  showStatus(request, createSpan("muted", "Waiting for the receipt…"), true);
  const startTime = performance.now();
  try {
    const outcome = await sendAttempt(request);
    selectResult(request);
    showOutcome(request, { outcome, durationMs: Math.round(performance.now() - startTime) });
    showReceipt(outcome.receipt_id);
    return true;
  } catch (cause) {
    const error = toApiError(cause);
    const { code, message, receiptId } = error;
    // The account feed has delivered the outcome, or a later attempt is responsible for it.
    if (!receiptId && (!unresolvedRequests.has(request.id) || request.deadline !== deadline))
      return false;
    selectResult(request);
    // An earlier request's receipt would look like the outcome of this one.
    if (receiptId) showReceipt(receiptId);
    else clearReceipt();
    if (code === "unknown") showUnknown(request, "it may have executed.");
    else if (receiptId || isFirstAttempt || code === "deadline_exceeded")
      await showFinalError(request, error);
    // Any other refusal of a retry says nothing about an earlier attempt that is still in transit.
    else showUnknown(request, `it may have executed. The retry failed: ${message}.`);
    return false;
  }
}

/** @param {Omit<TradingRequest, "id">} request */
function executeNewRequest(request) {
  return executeRequest({ id: `console-${crypto.randomUUID()}`, ...request });
}

/** @type {(label: string, parameters: TradingRequest["parameters"], fundingHint: string) => Promise<boolean>} */
export function placeOrder(label, parameters, fundingHint) {
  return executeNewRequest({ label, method: "POST", path: "orders", parameters, fundingHint });
}

/** @type {(label: string, pair: string) => Promise<boolean>} */
export function cancelOrders(label, pair) {
  return executeNewRequest({ label, method: "DELETE", path: "orders", parameters: { pair } });
}

/** @type {(label: string, targetId: string) => Promise<boolean>} */
export function cancelOrder(label, targetId) {
  const earlier = [...unresolvedRequests.values()].find((request) => request.targetId === targetId);
  if (earlier) return executeRequest(earlier);
  const path = `orders/${targetId}`;
  return executeNewRequest({ label, method: "DELETE", path, parameters: {}, targetId });
}

/**
 * Returns the orders that the event of `reports[index]` cancelled to prevent self-trades. Their
 * reports directly precede the event's own.
 * @type {(reports: OrderReport[], index: number) => Order[]}
 */
function listSelfTrades(reports, index) {
  const earlier = reports.slice(0, index);
  const startIndex =
    earlier.findLastIndex(({ order }) => order?.removal_cause !== "self_trade") + 1;
  return earlier.slice(startIndex).flatMap(({ order }) => order ?? []);
}

/** @param {OrderReport[]} reports The reports of one update of the account feed. */
export function resolveFromReports(reports) {
  const resolved = [...results.values()].map(({ request }) => request);
  for (const request of [...unresolvedRequests.values(), ...resolved]) {
    const own = reports.filter((report) => report.request?.client_order_id === request.id);
    const last = own.find((report) => report.kind === "cancelled_all") ?? own.at(-1);
    if (!last) continue;
    if (last.kind === "cancel_rejected" && last.order?.open_quantity === "0") {
      resolveRequest(request, describeClosedTarget(last.order));
      continue;
    }
    // A known outcome may already include later fills.
    const outcome = results.get(request.id)?.outcome ?? last;
    showOutcome(request, { outcome, selfTrades: listSelfTrades(reports, reports.indexOf(own[0])) });
  }
}

/** @param {TradingRequest} request Its deadline has passed. */
async function resolveExpiredRequest(request) {
  const { deadline } = request;
  const isCurrent = () => unresolvedRequests.has(request.id) && request.deadline === deadline;
  try {
    const outcome = await sendAttempt(request);
    if (isCurrent()) showOutcome(request, { outcome });
  } catch (cause) {
    const error = toApiError(cause);
    const isFinal =
      error.code !== "unknown" &&
      (error.receiptId || ["deadline_exceeded", "invalid_request"].includes(error.code));
    if (isFinal && isCurrent()) await showFinalError(request, error);
  }
}

/** Resolves the unknown requests whose deadlines have passed, and follows displayed open orders. */
export async function refreshRequests() {
  for (const request of unresolvedRequests.values())
    if (hasNotice(request) && (request.deadline ?? 0) < estimateGatewayTime())
      await resolveExpiredRequest(request);
  for (const { request, outcome } of results.values()) {
    const displayed = outcome.order;
    if (!isDisplayed(request)) results.delete(request.id);
    else if (displayed && displayed.open_quantity !== "0" && !outcome.reject_reason) {
      // The header reports a failure.
      const order = await fetchJson(`orders/${displayed.order_id}`).catch(() => displayed);
      if (order.open_quantity !== displayed.open_quantity)
        showOutcome(request, { outcome: { order }, durationMs: undefined });
    }
  }
}

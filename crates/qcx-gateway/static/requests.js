/** Sends trading requests, shows their results, and tracks those with an unknown outcome. */

import { ApiError, fetchJson, getToken, toApiError } from "./api.js";
import {
  createButton,
  createElement,
  createSpan,
  getElement,
  replaceContent,
  setContent,
} from "./dom.js";
import { formatLabel } from "./format.js";
import { showReceipt } from "./receipt.js";

/** @type {Map<string, TradingRequest>} The requests that may have executed, by ID. */
const unresolvedRequests = new Map();
/** @type {Map<string, HTMLElement>} The notices of the requests that were unknown, by ID. */
const notices = new Map();
/** @type {Map<TradingRequest, Order>} The requests whose displayed outcome is an open order. */
const openOrders = new Map();
/** The ID of the request that `#ticket-result` shows. */
let displayedId = "";

/** The key includes the token, so that no request is repeated for another account. */
function getStorageKey() {
  return `qcx-requests-${getToken()}`;
}

function saveRequests() {
  sessionStorage.setItem(getStorageKey(), JSON.stringify([...unresolvedRequests.values()]));
}

export function listUnresolvedLabels() {
  return [...unresolvedRequests.values()].map(({ label }) => label);
}

export function clearResult() {
  displayedId = "";
  setContent("ticket-result");
}

/** Shows the requests that were unresolved when the page was unloaded. */
export function restoreRequests() {
  for (const request of JSON.parse(sessionStorage.getItem(getStorageKey()) ?? "[]")) {
    unresolvedRequests.set(request.id, request);
    showNotice(request, createSpan("degraded", "Unknown: no outcome arrived before the reload."));
  }
}

/** @type {(request: TradingRequest, status: HTMLElement) => void} */
function showNotice(request, status) {
  const dismissNotice = () => {
    notices.get(request.id)?.remove();
    notices.delete(request.id);
    unresolvedRequests.delete(request.id);
    saveRequests();
  };
  const notice = notices.get(request.id) ?? createElement("div", "notice");
  if (!notices.has(request.id)) getElement("notices").append(notice);
  notices.set(request.id, notice);
  // The retry has the same client_order_id or target, so the request cannot execute twice.
  const retryButton = createButton("Retry", () => executeRequest(request));
  retryButton.hidden = !unresolvedRequests.has(request.id);
  replaceContent(
    notice,
    createElement("p", "", createElement("strong", "", request.label), status.cloneNode(true)),
    createButton("Dismiss", dismissNotice),
    retryButton,
  );
}

/** @type {(request: TradingRequest, status: HTMLElement) => void} */
function showStatus(request, status) {
  if (notices.has(request.id)) showNotice(request, status);
  if (request.id === displayedId)
    setContent("ticket-result", createElement("strong", "", request.label), status);
}

/** @type {(request: TradingRequest, status: HTMLElement) => void} */
function resolveRequest(request, status) {
  unresolvedRequests.delete(request.id);
  saveRequests();
  showStatus(request, status);
}

/** @type {(request: TradingRequest, outcome: Outcome, ...suffix: HTMLElement[]) => void} */
function showOutcome(request, outcome, ...suffix) {
  const { order, reject_reason } = outcome;
  if (order && order.open_quantity !== "0" && !reject_reason) openOrders.set(request, order);
  else openOrders.delete(request);
  const status = describeOutcome(outcome);
  status.append(...suffix);
  resolveRequest(request, status);
}

/**
 * Shows the state of a cancellation's closed target. Returns whether the target is cancelled.
 * @type {(request: TradingRequest, order: Order) => boolean}
 */
function showClosedTarget(request, order) {
  const { status, filled_quantity, quantity } = order;
  if (status === "cancelled") {
    showOutcome(request, { order });
    return true;
  }
  const warning = status === "replaced" ? " The order that replaced it may be open." : "";
  const text = `Not cancelled: the order is ${status}, with ${filled_quantity} of ${quantity} traded.`;
  resolveRequest(request, createSpan("error", text + warning));
  return false;
}

/**
 * The venue records no cause for the cancelled remainder of an order that cannot rest.
 * @param {Order} order
 */
function explainCancellation({ status, side, price, time_in_force }) {
  if (status !== "cancelled" || time_in_force !== "ioc") return "";
  const balance = side === "buy" && !price ? "the available balance was spent or " : "";
  const bound = price ? "the limit price" : "the price band";
  return ` The remainder was cancelled because ${balance}the book had no more orders within ${bound}.`;
}

/** @param {Outcome} outcome */
function describeOutcome({ order, cancelled_count, reject_reason }) {
  if (reject_reason) return createSpan("error", `Rejected: ${reject_reason.replaceAll("_", " ")}.`);
  if (!order) return createSpan("", `Orders cancelled: ${cancelled_count}.`);
  const { status, filled_quantity, quantity } = order;
  const label =
    status === "cancelled" && filled_quantity !== "0"
      ? "Partially filled, then cancelled"
      : formatLabel(status);
  const text = `${label}: ${filled_quantity} of ${quantity} traded.${explainCancellation(order)}`;
  return createSpan(status === "rejected" ? "error" : "", text);
}

/**
 * Returns whether the request succeeded.
 * @param {TradingRequest} request
 */
async function executeRequest(request) {
  const isRetry = unresolvedRequests.has(request.id);
  request.unansweredCount++;
  unresolvedRequests.set(request.id, request);
  saveRequests();
  displayedId = request.id;
  showStatus(request, createSpan("muted", "Waiting for the receipt…"));
  const startTime = performance.now();
  try {
    /** @type {Outcome & {receipt_id: string}} */
    const completion = await fetchJson(request.path, request.method, request.body);
    const durationMs = Math.round(performance.now() - startTime);
    displayedId = request.id;
    showOutcome(request, completion, createSpan("muted", ` Final after ${durationMs} ms.`));
    showReceipt(completion.receipt_id);
    return true;
  } catch (error) {
    if (error instanceof ApiError) request.unansweredCount--;
    saveRequests();
    const { code, message, receiptId } = toApiError(error);
    // The venue rejects a copy of an executed cancellation, which the browser can send by itself.
    const target =
      request.targetId && receiptId && (await fetchJson(request.path).catch(toApiError));
    if (target && target.open_quantity === "0") return showClosedTarget(request, target);
    const isOutcome = receiptId && !target?.code;
    // The account feed may have delivered the outcome already.
    if (!isOutcome && !unresolvedRequests.has(request.id)) return false;
    displayedId = request.id;
    if (receiptId) showReceipt(receiptId);
    // The refusal of a retry says nothing about the earlier attempt.
    const isDisproved =
      code === "not_executed" && !request.targetId && request.unansweredCount === 0;
    if (code === "unknown" || (isRetry && !isOutcome && !isDisproved)) {
      const cause = code === "unknown" ? "" : ` The retry failed: ${message}.`;
      const status = createSpan("degraded", `Unknown: it may have executed.${cause}`);
      showNotice(request, status);
      showStatus(request, status);
    } else resolveRequest(request, createSpan("error", `${formatLabel(code)}: ${message}.`));
    return false;
  }
}

function createRequestId() {
  return `console-${crypto.randomUUID()}`;
}

/** @type {(label: string, order: object) => Promise<boolean>} */
export function placeOrder(label, order) {
  const id = createRequestId();
  const body = { ...order, client_order_id: id };
  return executeRequest({ id, label, method: "POST", path: "orders", body, unansweredCount: 0 });
}

/** @type {(label: string, pair: string) => Promise<boolean>} */
export function cancelOrders(label, pair) {
  const id = createRequestId();
  const path = `orders?${new URLSearchParams({ pair, client_order_id: id })}`;
  return executeRequest({ id, label, method: "DELETE", path, unansweredCount: 0 });
}

/**
 * An order is cancelled at most once, so this sends no ID, which would wait for the home shard.
 * @type {(label: string, targetId: string) => Promise<boolean>}
 */
export function cancelOrder(label, targetId) {
  const [id, path] = [createRequestId(), `orders/${targetId}`];
  return executeRequest({ id, label, method: "DELETE", path, targetId, unansweredCount: 0 });
}

/** @param {OrderReport[]} reports The reports of one update of the account feed. */
export function resolveFromReports(reports) {
  for (const request of unresolvedRequests.values()) {
    const own = reports.filter((report) =>
      request.targetId
        ? report.kind === "cancelled" && report.order?.order_id === request.targetId
        : report.request?.client_order_id === request.id,
    );
    const outcome = own.find((report) => report.kind === "cancelled_all") ?? own.at(-1);
    if (outcome) showOutcome(request, outcome);
  }
}

/** Reads the state of each unknown request. It repeats none, because that could execute it late. */
export async function refreshUnknownOrders() {
  for (const request of unresolvedRequests.values()) {
    const displayed = notices.get(request.id)?.firstChild;
    if (!displayed) continue;
    const reference = request.targetId ?? `client:${request.id}`;
    const answer = await fetchJson(`orders/${reference}`).catch(toApiError);
    // A retry or the account feed may have changed the notice during the read.
    if (!displayed.isConnected) continue;
    // An attempt that the gateway has not answered can still be on its way.
    const absence =
      request.unansweredCount === 0
        ? createSpan("error", "Not executed: the venue has no such request.")
        : createSpan("degraded", "Unknown: the venue has no such request yet, but it may arrive.");
    const openStatus = createSpan("degraded", "The order is still open.");
    if (request.targetId) {
      if (answer.open_quantity === "0") showClosedTarget(request, answer);
      else if (!answer.code && !displayed.lastChild?.isEqualNode(openStatus))
        showStatus(request, openStatus);
    } else if (!answer.code && request.method === "POST") showOutcome(request, { order: answer });
    else if (answer.receiptId)
      resolveRequest(request, createSpan("", `Its outcome is in receipt ${answer.receiptId}.`));
    else if (answer.code === "unknown_order" && !displayed.lastChild?.isEqualNode(absence))
      showStatus(request, absence);
  }
  await refreshOpenOrders();
}

async function refreshOpenOrders() {
  for (const [request, displayed] of openOrders) {
    if (request.id !== displayedId && !notices.has(request.id)) {
      openOrders.delete(request);
      continue;
    }
    // The header reports a failure.
    const order = await fetchJson(`orders/${displayed.order_id}`).catch(() => displayed);
    if (order.open_quantity !== displayed.open_quantity) showOutcome(request, { order });
  }
}

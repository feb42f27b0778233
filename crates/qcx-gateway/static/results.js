/** Shows each request's status: in the ticket, as a notice, and on the row of its target. */

import { createButton, createElement, getElement, replaceContent, setContent } from "./dom.js";

/** @type {Map<string, HTMLElement>} The notices of the requests that were unknown, by ID. */
const notices = new Map();
/** @type {Map<string, HTMLElement>} The status of each failed cancellation, by its `targetId`. */
const cancellationFailures = new Map();
/** The ID of the request that `#ticket-result` shows. */
let selectedId = "";

export function clearResult() {
  selectedId = "";
  setContent("ticket-result");
}

/** @param {TradingRequest} request */
export function selectResult(request) {
  selectedId = request.id;
}

/** @param {TradingRequest} request */
export function isDisplayed({ id }) {
  return id === selectedId || notices.has(id);
}

/** @param {TradingRequest} request */
export function hasNotice({ id }) {
  return notices.has(id);
}

/**
 * Keeps the statuses of `request` on the page until the user dismisses them.
 * @type {(request: TradingRequest, actions: {onDismiss(): void, onRetry(): void}) => void}
 */
export function addNotice({ id }, { onDismiss, onRetry }) {
  if (notices.has(id)) return;
  const dismissButton = createButton("Dismiss", () => {
    notices.get(id)?.remove();
    notices.delete(id);
    onDismiss();
  });
  const text = createElement("p", "");
  const notice = createElement(
    "div",
    "notice",
    text,
    dismissButton,
    createButton("Retry", onRetry),
  );
  notices.set(id, notice);
  getElement("notices").append(notice);
}

/** @type {(request: TradingRequest, status: HTMLElement, canRetry: boolean) => void} */
export function showStatus({ id, label, targetId }, status, canRetry) {
  const createContent = () => [createElement("strong", "", label), status.cloneNode(true)];
  const notice = notices.get(id);
  if (notice) {
    const [text, , retryButton] = /** @type {HTMLElement[]} */ ([...notice.children]);
    replaceContent(text, ...createContent());
    retryButton.hidden = !canRetry;
  }
  if (id === selectedId) setContent("ticket-result", ...createContent());
  if (!targetId) return;
  if (status.matches(".error, .degraded"))
    cancellationFailures.set(targetId, createElement("p", "failure", "Cancel: ", status));
  else cancellationFailures.delete(targetId);
  renderCancellationFailures();
}

/** Call it after each change of the rows of `#open-orders`. */
export function renderCancellationFailures() {
  for (const row of getElement("open-orders").querySelectorAll("div")) {
    row.querySelector(".failure")?.remove();
    const failure = cancellationFailures.get(row.dataset.orderId ?? "");
    if (failure) row.append(failure);
  }
}

/** The order ticket, which also shows the result of every trading request. */

import { fetchJson, toApiError } from "./api.js";
import { createButton, createSpan, getElement, getTypedElement, setContent } from "./dom.js";
import { formatLabel } from "./format.js";
import { showReceipt } from "./receipt.js";

const form = getTypedElement("ticket", HTMLFormElement);
const orderType = getTypedElement("order-type", HTMLSelectElement);
const price = getTypedElement("price", HTMLInputElement);
const quantity = getTypedElement("quantity", HTMLInputElement);
const submitButton = getTypedElement("submit-order", HTMLButtonElement);

/** @param {Market} market */
export function prepareTicket(market) {
  Object.assign(price, { value: "", placeholder: `multiple of ${market.tick_size}` });
  Object.assign(quantity, { value: "", placeholder: `multiple of ${market.lot_size}` });
  setContent("price-unit", market.quote);
  setContent("quantity-unit", market.base);
  setContent(
    "market-rules",
    `${formatLabel(market.status)} · taker fee ${market.taker_fee_ppm / 10_000}%`,
  );
  orderType.onchange = () => {
    price.disabled = orderType.value === "market";
  };
  // Rows are replaced between a press and its release, so they receive no click.
  getElement("book-panel").onpointerdown = ({ target }) => {
    const level = target instanceof Element && target.closest(".level");
    if (level instanceof HTMLElement) price.value = level.dataset.price ?? "";
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    sendRequest("orders", "POST", {
      client_order_id: `console-${crypto.randomUUID()}`,
      pair: market.pair,
      side: new FormData(form).get("side"),
      quantity: quantity.value.trim(),
      ...(orderType.value === "market"
        ? { type: "market" }
        : { price: price.value.trim(), time_in_force: orderType.value }),
    });
  };
}

/** @param {Completion} completion */
function describeCompletion({ order, cancelled_count }) {
  if (!order) return `Orders cancelled: ${cancelled_count}.`;
  return `${formatLabel(order.status)}: ${order.filled_quantity} of ${order.quantity} traded.`;
}

/** @param {Parameters<typeof fetchJson>} request */
export async function sendRequest(...request) {
  submitButton.disabled = true;
  setContent("ticket-result", createSpan("muted", "Waiting for the receipt…"));
  const startTime = performance.now();
  try {
    /** @type {Completion} */
    const completion = await fetchJson(...request);
    const duration = ` Final after ${Math.round(performance.now() - startTime)} ms.`;
    setContent("ticket-result", describeCompletion(completion), createSpan("muted", duration));
    showReceipt(completion.receipt_id);
  } catch (error) {
    const { code, message, receiptId } = toApiError(error);
    const text = `${formatLabel(code)}: ${message}. `;
    // The retry has the same client_order_id, so the order cannot execute twice.
    const retryButton = createButton("Retry", () => sendRequest(...request));
    if (code === "unknown") setContent("ticket-result", createSpan("degraded", text), retryButton);
    else setContent("ticket-result", createSpan("error", text));
    if (receiptId) showReceipt(receiptId);
  }
  submitButton.disabled = false;
}

/** Describes the outcomes of trading requests. */

import { createSpan } from "./dom.js";
import { describeCause, describeOrder, formatLabel } from "./format.js";

const MAX_SELF_TRADE_COUNT = 3;

/** @param {Outcome} outcome */
export function describeOutcome({ order, cancelled_count, reject_reason }) {
  if (reject_reason) return createSpan("error", `Rejected: ${reject_reason.replaceAll("_", " ")}.`);
  if (!order) return createSpan("", `Orders cancelled: ${cancelled_count}.`);
  const { status, filled_quantity, quantity } = order;
  const label =
    status === "cancelled" && filled_quantity !== "0"
      ? "Partially filled, then cancelled"
      : formatLabel(status);
  const text = `${label}: ${filled_quantity} of ${quantity} traded. ${describeCause(order)}`.trim();
  return createSpan(status === "rejected" ? "error" : "", text);
}

/** @param {Order} order The target of a cancellation, which was closed before it. */
export function describeClosedTarget(order) {
  const { status, filled_quantity, quantity } = order;
  if (status === "cancelled") return describeOutcome({ order });
  const warning = status === "replaced" ? " The order that replaced it may be open." : "";
  const text = `Not cancelled: the order is ${status}, with ${filled_quantity} of ${quantity} traded.`;
  return createSpan("error", text + warning);
}

/** @param {Order[]} orders The account's own orders that a new order cancelled. */
export function describeSelfTrades(orders) {
  const names = orders
    .slice(0, MAX_SELF_TRADE_COUNT)
    .map((order) => describeOrder(order).join(" "));
  if (orders.length > names.length) names.push(`${orders.length - names.length} more`);
  const subject = orders.length === 1 ? "your own order" : `${orders.length} of your own orders`;
  return createSpan(
    "degraded",
    ` It cancelled ${subject} to prevent a self-trade: ${names.join("; ")}.`,
  );
}

/** Formats decimal strings without converting them to floating point. */

/** @param {string} decimal */
export function countDecimalPlaces(decimal) {
  return (decimal.split(".")[1] ?? "").length;
}

/**
 * Groups the thousands and pads the fraction to the decimal places of `step`. It never rounds.
 * @param {string} decimal
 */
export function formatDecimal(decimal, step = "1") {
  const [integer, fraction = ""] = decimal.split(".");
  const padded = fraction.padEnd(countDecimalPlaces(step), "0");
  return BigInt(integer).toLocaleString("en-US") + (padded && `.${padded}`);
}

/** @type {(minuend: string, subtrahend: string) => string} */
export function subtractDecimals(minuend, subtrahend) {
  const digitCount = Math.max(1, countDecimalPlaces(minuend), countDecimalPlaces(subtrahend));
  const [left, right] = [minuend, subtrahend].map((decimal) =>
    BigInt(decimal.replace(".", "") + "0".repeat(digitCount - countDecimalPlaces(decimal))),
  );
  const digits = `${left - right}`.padStart(digitCount + 1, "0");
  return `${digits.slice(0, -digitCount)}.${digits.slice(-digitCount)}`.replace(/\.?0*$/, "");
}

/**
 * For values that the console derives, such as totals and axis labels.
 * @type {(value: number, step: string) => string}
 */
export function formatRounded(value, step) {
  const digits = countDecimalPlaces(step);
  return value.toLocaleString("en-US", {
    minimumFractionDigits: digits,
    maximumFractionDigits: digits,
  });
}

/** @param {FeeTier | null | undefined} tier */
export function describeFeeTier(tier) {
  if (!tier) return "";
  const [maker, taker, rebate] = [
    tier.maker_fee_ppm,
    tier.taker_fee_ppm,
    tier.maker_rebate_ppm,
  ].map((rate) => rate / 10_000);
  const makerText = rebate > 0 ? `rebate ${rebate}%` : `fee up to ${maker}%`;
  return `Your tier: maker ${makerText}, taker fee up to ${taker}%`;
}

/** @param {string} time RFC 3339 */
export function formatTime(time) {
  return new Date(time).toTimeString().slice(0, "00:00:00".length);
}

/** @param {string} identifier Such as `partially_filled`. */
export function formatLabel(identifier) {
  return identifier[0].toUpperCase() + identifier.slice(1).replaceAll("_", " ");
}

/** @param {{stop_price?: string | null, take_profit_price?: string | null}} prices */
export function describeStop({ stop_price, take_profit_price }) {
  const takeProfit = take_profit_price ? `, take-profit ${formatDecimal(take_profit_price)}` : "";
  return stop_price ? `, stop ${formatDecimal(stop_price)}${takeProfit}` : "";
}

/** @param {OrderPart} part */
export function describeOrder(part) {
  const { side, quantity, pair, price } = part;
  return [
    `${formatLabel(side)} ${quantity ? `${formatDecimal(quantity)} ` : ""}${pair}`,
    `at ${price ? formatDecimal(price) : "market"}${part.triggered_at ? "" : describeStop(part)}`,
  ];
}

/**
 * Returns why the venue closed an order, or "" if it is open or its account closed it.
 * @param {Order} order
 */
export function describeCause(order) {
  const { status, side, price, time_in_force, removal_cause, reject_reason } = order;
  if (removal_cause === "dynamic_band") return "The remainder was cancelled at the price band.";
  if (!["cancelled", "rejected"].includes(status)) return "";
  const reason = removal_cause ?? reject_reason;
  if (reason) return `${formatLabel(reason)}.`;
  // The venue records no cause for the remainder of an order that cannot rest.
  const isWaiting = order.stop_price && !order.triggered_at;
  if (isWaiting || (price && time_in_force !== "ioc")) return "";
  const balance = side === "buy" && !price ? "the available balance was spent or " : "";
  const bound = price ? "the limit price" : "the price band";
  return `The remainder was cancelled because ${balance}the book had no more orders within ${bound}.`;
}

/**
 * Returns the trade of a fill, or the reason for which the venue closed an order.
 * @type {(kind: string, order: Order, fill: OrderReport["fill"]) => string}
 */
export function describeDetail(kind, order, fill) {
  if (fill) {
    const [label, amount] = fill.rebate === "0" ? ["fee", fill.fee] : ["rebate", fill.rebate];
    return `Trade ${fill.trade_id} at ${fill.time}${amount === "0" ? "" : `, ${label} ${amount}`}`;
  }
  return ["cancelled", "rejected"].includes(kind) ? describeCause(order) : "";
}

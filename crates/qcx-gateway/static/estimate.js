/** Estimates an order's cost from the book. Floating-point results are only displayed. */

import { formatDecimal, formatRounded } from "./format.js";

const LARGE_ORDER_PERCENT = 25;
const LARGE_SLIPPAGE_PERCENT = 2;
/** A stop-market buy reserves this multiple of its value at the stop price. */
const STOP_RESERVATION_FACTOR = 1.1;

/** @typedef {{side: Side, quantity: number, price?: number, stopPrice?: number, takeProfitPrice?: number}} OrderTerms */
/** @typedef {{levels: Level[], ownLevels: Map<string, number>}} Book The opposite side, best first, and the account's quantity by price, which it cannot trade with. */

/** @type {(order: OrderTerms, book: Book, lotSize: number) => {remainder: number, value: number, slippagePercent: number}} */
function simulateFills({ side, quantity, price }, { levels, ownLevels }, lotSize) {
  let [remainingLots, value, slippagePercent] = [Math.round(quantity / lotSize), 0, 0];
  for (const level of levels) {
    const [levelPrice, levelQuantity] = level.map(Number);
    const isBeyondLimit =
      price !== undefined && (side === "buy" ? levelPrice > price : levelPrice < price);
    if (remainingLots === 0 || isBeyondLimit) break;
    const otherQuantity = levelQuantity - (ownLevels.get(level[0]) ?? 0);
    const lotCount = Math.min(remainingLots, Math.round(otherQuantity / lotSize));
    if (lotCount <= 0) continue;
    remainingLots -= lotCount;
    value += lotCount * lotSize * levelPrice;
    slippagePercent = 100 * Math.abs(levelPrice / Number(levels[0][0]) - 1);
  }
  return { remainder: remainingLots * lotSize, value, slippagePercent };
}

/**
 * Returns the value of an order that executes now, and the warnings about its fills.
 * @type {(order: OrderTerms, market: Market, book: Book) => {value: number, warnings: string[]}}
 */
function checkFills(order, market, book) {
  const { quantity, price } = order;
  const { remainder, value, slippagePercent } = simulateFills(order, book, Number(market.lot_size));
  const warnings = [];
  if (price === undefined && remainder > 0) {
    const depth = formatRounded(Math.max(0, quantity - remainder), market.lot_size);
    const omission = order.stopPrice === undefined ? "; the estimate omits the remainder" : "";
    warnings.push(`The book has only ${depth} ${market.base}${omission}.`);
  }
  if (slippagePercent >= LARGE_SLIPPAGE_PERCENT)
    warnings.push(`The last fill is ${slippagePercent.toFixed(1)}% worse than the best price.`);
  return { value: value + remainder * (price ?? 0), warnings };
}

/**
 * Like `checkFills`. At the trigger, the best price is near the stop price, and the current book is
 * the only evidence of the depth.
 * @type {(order: OrderTerms, stopPrice: number, market: Market, book: Book) => ReturnType<typeof checkFills>}
 */
function checkStopFills(order, stopPrice, market, book) {
  const { side, quantity, price, takeProfitPrice } = order;
  const warnings = [];
  if (price === undefined) {
    warnings.push("It can fill at any price within the price band.");
    warnings.push(...checkFills(order, market, book).warnings);
  } else {
    const percent = (side === "buy" ? 100 : -100) * (price / stopPrice - 1);
    if (percent >= LARGE_SLIPPAGE_PERCENT)
      warnings.push(`Its limit price is ${percent.toFixed(1)}% worse than its stop price.`);
  }
  if (takeProfitPrice !== undefined) {
    warnings.push("Its take-profit order can trade at once.");
    warnings.push(...checkFills({ side, quantity, price: takeProfitPrice }, market, book).warnings);
  }
  return { value: quantity * (price ?? stopPrice), warnings: [...new Set(warnings)] };
}

/** @type {(order: OrderTerms, debit: number, available: string, asset: string) => string[]} */
function checkBalance({ side, price, stopPrice }, debit, available, asset) {
  const balance = `your available ${formatDecimal(available)} ${asset}`;
  const percent = (100 * debit) / Number(available);
  // The venue rejects any other order above the balance, so that needs no confirmation.
  if (percent > 100 && price === undefined) {
    const canSpendAll = side === "buy" && stopPrice === undefined;
    return [`The order exceeds ${balance}${canSpendAll ? " and can spend all of it" : ""}.`];
  }
  const isLarge = percent >= LARGE_ORDER_PERCENT && Math.round(percent) <= 100;
  return isLarge ? [`The order uses ${Math.round(percent)}% of ${balance}.`] : [];
}

/** @type {(side: Side, market: Market) => string} */
export function getSpentAsset(side, { base, quote }) {
  return side === "buy" ? quote : base;
}

/**
 * Returns the estimate's text, the reasons for which the order needs a confirmation, and the amount
 * of the spent asset that it needs.
 * @param {OrderTerms} order
 * @param {Market} market
 * @param {Book | undefined} book If it is current.
 * @param {string | undefined} available The amount that the order can spend, if it is loaded.
 * @returns {{summary: string, warnings: string[], debit?: number}}
 */
export function estimateOrder(order, market, book, available) {
  if (!book || available === undefined) {
    const summary = `No estimate: the ${book ? "available balance" : "book"} is not loaded.`;
    return { summary, warnings: ["The order's size and price have not been checked."] };
  }
  const { side, quantity, price, stopPrice } = order;
  const isBuy = side === "buy";
  const { value, warnings } =
    stopPrice === undefined
      ? checkFills(order, market, book)
      : checkStopFills(order, stopPrice, market, book);
  const total = value * (1 + ((isBuy ? 1 : -1) * market.taker_fee_ppm) / 1e6);
  let summary = `Estimated ${isBuy ? "cost" : "proceeds"}: ${formatRounded(total, market.tick_size)} ${market.quote} after fees.`;
  if (stopPrice !== undefined)
    summary += ` A trade at or ${isBuy ? "above" : "below"} ${formatRounded(stopPrice, market.tick_size)} triggers it.`;
  const isStopMarket = stopPrice !== undefined && price === undefined;
  const debit = isBuy ? total * (isStopMarket ? STOP_RESERVATION_FACTOR : 1) : quantity;
  warnings.unshift(...checkBalance(order, debit, available, getSpentAsset(side, market)));
  return { summary, warnings, debit };
}

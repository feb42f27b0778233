/** Estimates an order's cost from the book. Floating-point results are only displayed. */

import { formatDecimal, formatRounded } from "./format.js";

const LARGE_ORDER_PERCENT = 25;
const LARGE_SLIPPAGE_PERCENT = 2;

/** @typedef {{side: Side, quantity: number, price?: number}} OrderTerms */

/**
 * @param {OrderTerms} order
 * @param {Level[]} levels The opposite side of the book, best first.
 * @param {Map<string, number>} ownLevels
 * @param {number} lotSize
 */
function simulateFills({ side, quantity, price }, levels, ownLevels, lotSize) {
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
 * Returns the estimate's text, and the reasons for which the order needs a confirmation.
 * @param {OrderTerms} order
 * @param {Market} market
 * @param {Level[] | undefined} levels The opposite side of the book, best first, if it is current.
 * @param {Map<string, number>} ownLevels The account's quantity by price, which it cannot trade with.
 * @param {Map<string, string> | undefined} balances The available amounts by asset, if loaded.
 */
export function estimateOrder(order, market, levels, ownLevels, balances) {
  if (!levels || !balances) {
    const summary = `No estimate: the ${levels ? "available balance" : "book"} is not loaded.`;
    return { summary, warnings: ["The order's size and price have not been checked."] };
  }
  const { side, quantity, price } = order;
  const [isBuy, isMarket] = [side === "buy", price === undefined];
  const { remainder, value, slippagePercent } = simulateFills(
    order,
    levels,
    ownLevels,
    Number(market.lot_size),
  );
  const feeFactor = 1 + ((isBuy ? 1 : -1) * market.taker_fee_ppm) / 1e6;
  const total = (value + remainder * (price ?? 0)) * feeFactor;
  const summary = `Estimated ${isBuy ? "cost" : "proceeds"}: ${formatRounded(total, market.tick_size)} ${market.quote} after fees.`;

  const warnings = [];
  const [asset, debit] = isBuy ? [market.quote, total] : [market.base, quantity];
  const available = balances.get(asset) ?? "0";
  const balance = `your available ${formatDecimal(available)} ${asset}`;
  const balancePercent = (100 * debit) / Number(available);
  if (balancePercent > 100 && isMarket) {
    warnings.push(`The order exceeds ${balance}${isBuy ? " and can spend all of it" : ""}.`);
  } else if (balancePercent >= LARGE_ORDER_PERCENT && Math.round(balancePercent) <= 100) {
    // The venue rejects a limit order above the balance, so it needs no confirmation.
    warnings.push(`The order uses ${Math.round(balancePercent)}% of ${balance}.`);
  }
  if (isMarket && remainder > 0) {
    const depth = formatRounded(Math.max(0, quantity - remainder), market.lot_size);
    warnings.push(`The book has only ${depth} ${market.base}; the estimate omits the remainder.`);
  }
  if (slippagePercent >= LARGE_SLIPPAGE_PERCENT)
    warnings.push(`The last fill is ${slippagePercent.toFixed(1)}% worse than the best price.`);
  return { summary, warnings };
}

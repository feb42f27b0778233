/** The order ticket. */

import { confirmAction, createSpan, getElement, getTypedElement, setContent } from "./dom.js";
import { estimateOrder, getSpentAsset } from "./estimate.js";
import { describeStop, formatDecimal, formatLabel } from "./format.js";
import { clearReceipt } from "./receipt.js";
import { placeOrder } from "./requests.js";
import { clearResult } from "./results.js";

/**
 * @typedef {object} Views
 * @property {import("./market.js").MarketView} marketView
 * @property {import("./account.js").AccountView} accountView
 * @property {import("./totals.js").TotalsView} totalsView
 */

const DECIMAL_PATTERN = /^\d{1,20}(\.\d{1,18})?$/;

const form = getTypedElement("ticket", HTMLFormElement);
const orderType = getTypedElement("order-type", HTMLSelectElement);
const price = getTypedElement("price", HTMLInputElement);
const stopPrice = getTypedElement("stop-price", HTMLInputElement);
const takeProfitPrice = getTypedElement("take-profit-price", HTMLInputElement);
const quantity = getTypedElement("quantity", HTMLInputElement);
const autoFund = getTypedElement("auto-fund", HTMLInputElement);
const submitButton = getTypedElement("submit-order", HTMLButtonElement);

/** @param {Market} market */
export function renderRules(market) {
  const { status, mode, dynamic_band, is_delisted, tick_size, lot_size, taker_fee_ppm } = market;
  price.placeholder = `multiple of ${tick_size}`;
  quantity.placeholder = `multiple of ${lot_size}`;
  const state = status === "open" && mode !== "normal" ? mode : status;
  const label = is_delisted ? "Delisted" : formatLabel(state);
  const edges = dynamic_band?.map((edge) => formatDecimal(edge, tick_size));
  setContent("dynamic-band", edges ? `Price band: ${edges.join(" to ")}` : "");
  setContent("market-rules", `${label} · taker fee ${taker_fee_ppm / 10_000}%`);
}

/** @param {Views} views */
export function prepareTicket(views) {
  const { market } = views.marketView;
  price.value = stopPrice.value = takeProfitPrice.value = quantity.value = "";
  setContent("price-unit", market.quote);
  setContent("quantity-unit", market.base);
  renderRules(market);
  const updatePriceInput = () => {
    price.disabled = orderType.value.endsWith("market");
    for (const input of [stopPrice, takeProfitPrice]) {
      input.disabled = !orderType.value.startsWith("stop");
      input.parentElement?.toggleAttribute("hidden", input.disabled);
    }
  };
  orderType.onchange = updatePriceInput;
  updatePriceInput();
  form.onsubmit = (event) => {
    event.preventDefault();
    submitOrder(views);
  };
  submitButton.disabled = false;
}

/** @param {HTMLInputElement} input */
function readDecimal(input) {
  const text = input.value.trim().replace(/^\./, "0.");
  return DECIMAL_PATTERN.test(text) ? text : undefined;
}

function findInvalidInput() {
  const inputs = [stopPrice, takeProfitPrice, price, quantity];
  return inputs.find(
    (input) => !input.disabled && (input.required || input.value) && !readDecimal(input),
  );
}

function readSide() {
  return /** @type {Side} */ (new FormData(form).get("side"));
}

function readTerms() {
  const limit = price.disabled ? undefined : readDecimal(price);
  if (!stopPrice.disabled) {
    const [stop_price, take_profit_price] = [stopPrice, takeProfitPrice].map(readDecimal);
    return { type: orderType.value, price: limit, stop_price, take_profit_price };
  }
  return limit ? { price: limit, time_in_force: orderType.value } : { type: "market" };
}

/**
 * Returns the available amounts of the spent asset. Each is undefined unless it is loaded.
 * @param {Views} views
 */
function readFunds({ marketView, accountView: { availableBalances }, totalsView: { totals } }) {
  const asset = getSpentAsset(readSide(), marketView.market);
  return {
    asset,
    inShard: availableBalances && (availableBalances.get(asset) ?? "0"),
    inAllShards: totals && (totals.get(asset)?.available ?? "0"),
    inTransit: totals?.get(asset)?.in_transit ?? "0",
  };
}

/** @param {HTMLInputElement} input */
function readNumber(input) {
  return input.disabled || !readDecimal(input) ? undefined : Number(input.value);
}

/** @param {Views} views */
function estimateTicket(views) {
  const { marketView, accountView } = views;
  const order = {
    side: readSide(),
    quantity: Number(quantity.value),
    price: readNumber(price),
    stopPrice: readNumber(stopPrice),
    takeProfitPrice: readNumber(takeProfitPrice),
  };
  const levels = marketView.listLevels(order.side === "buy" ? "asks" : "bids");
  const book = marketView.hasCurrentBook ? { levels, ownLevels: accountView.ownLevels } : undefined;
  const taker_fee_ppm = Math.min(
    marketView.market.taker_fee_ppm,
    accountView.feeTier?.taker_fee_ppm ?? Infinity,
  );
  const { inShard, inAllShards } = readFunds(views);
  const available = autoFund.checked ? inAllShards : inShard;
  return estimateOrder(order, { ...marketView.market, taker_fee_ppm }, book, available);
}

/** @param {ReturnType<typeof readFunds>} funds */
function describeFunding({ asset, inAllShards, inTransit }) {
  const text = "The order can also spend the funds in your other shards";
  if (inAllShards === undefined) return `${text}, whose total is unavailable.`;
  const transit = inTransit === "0" ? "" : `, and ${formatDecimal(inTransit)} more in transit`;
  return `${text}. All shards have ${formatDecimal(inAllShards)} ${asset} available${transit}.`;
}

/**
 * Returns the advice for a refusal, if the pair's shard seems to lack the funds.
 * @type {(funds: ReturnType<typeof readFunds>, debit?: number) => string}
 */
function createFundingHint({ asset, inShard, inAllShards }, debit = 0) {
  if (autoFund.checked || (Number(inShard) > 0 && Number(inShard) >= debit)) return "";
  if (inAllShards === "0") return ` Deposit ${asset} first.`;
  if (inAllShards !== undefined && inAllShards === inShard) return "";
  return ` To use your ${asset} in other shards, select "Fund from other shards".`;
}

/** @param {Views} views */
export function renderEstimate(views) {
  setContent("estimate", findInvalidInput() ? "" : estimateTicket(views).summary);
}

/** @param {HTMLInputElement} input */
function showInputError(input) {
  const message = `${input === quantity ? "Size" : "Price"} "${input.value}" is invalid. Use digits and a decimal point, such as 1234.5, with no commas and at most 18 decimal places.`;
  clearResult();
  clearReceipt();
  setContent("ticket-result", createSpan("error", message));
  input.focus();
  getElement("ticket-result").scrollIntoView({ block: "nearest" });
}

/** @param {Views} views */
async function submitOrder(views) {
  const invalidInput = findInvalidInput();
  if (invalidInput) return showInputError(invalidInput);
  const [{ pair }, side, size] = [views.marketView.market, readSide(), readDecimal(quantity)];
  const terms = readTerms();
  const label = `${formatLabel(side)} ${size} ${pair} at ${terms.price ?? "market"}${describeStop(terms)}`;
  const { summary, warnings, debit } = estimateTicket(views);
  const [funds, isAutoFunded] = [readFunds(views), autoFund.checked];
  if (isAutoFunded) warnings.push(describeFunding(funds));
  if (warnings.length > 0 && !(await confirmAction(label, [summary, ...warnings]))) return;
  // The size is required, so a repeated click, tap or key press cannot submit a second order.
  quantity.value = "";
  const hadFocus = document.activeElement === submitButton;
  submitButton.disabled = true;
  const fields = { pair, side, quantity: size, ...terms, ...(isAutoFunded && { auto_fund: true }) };
  const isAccepted = await placeOrder(label, fields, createFundingHint(funds, debit));
  // A narrow window scrolls as a whole.
  if (!isAccepted) getElement("ticket-result").scrollIntoView({ block: "nearest" });
  submitButton.disabled = false;
  if (hadFocus && document.activeElement === document.body)
    submitButton.focus({ preventScroll: true });
}

// Rows are replaced between a press and its release, so they receive no click. A touch causes
// mousedown only if it is a tap, and not if it scrolls.
getElement("book-panel").onmousedown = ({ target, button }) => {
  const level = target instanceof Element && target.closest(".level");
  if (level instanceof HTMLElement && button === 0) price.value = level.dataset.price ?? "";
};

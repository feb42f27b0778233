/** The order ticket. */

import { confirmAction, createSpan, getElement, getTypedElement, setContent } from "./dom.js";
import { estimateOrder } from "./estimate.js";
import { describeStop, formatDecimal, formatLabel } from "./format.js";
import { placeOrder } from "./requests.js";
import { clearResult } from "./results.js";

/** @typedef {import("./market.js").MarketView} MarketView */
/** @typedef {import("./account.js").AccountView} AccountView */

const DECIMAL_PATTERN = /^\d{1,20}(\.\d{1,18})?$/;

const form = getTypedElement("ticket", HTMLFormElement);
const orderType = getTypedElement("order-type", HTMLSelectElement);
const price = getTypedElement("price", HTMLInputElement);
const stopPrice = getTypedElement("stop-price", HTMLInputElement);
const takeProfitPrice = getTypedElement("take-profit-price", HTMLInputElement);
const quantity = getTypedElement("quantity", HTMLInputElement);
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

/** @type {(marketView: MarketView, accountView: AccountView) => void} */
export function prepareTicket(marketView, accountView) {
  const { market } = marketView;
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
    submitOrder(marketView, accountView);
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

/** The current book says nothing about the fills of a stop order. */
function describeStopOrder() {
  const direction = readSide() === "buy" ? "above" : "below";
  const summary = `Its funds are reserved until a trade at or ${direction} ${stopPrice.value} triggers it.`;
  const warnings = price.disabled ? ["It can fill at any price within the price band."] : [];
  if (takeProfitPrice.value) warnings.push("Its take-profit order can trade at once.");
  return { summary, warnings };
}

function readTerms() {
  const limit = price.disabled ? undefined : readDecimal(price);
  if (!stopPrice.disabled) {
    const [stop_price, take_profit_price] = [stopPrice, takeProfitPrice].map(readDecimal);
    return { type: orderType.value, price: limit, stop_price, take_profit_price };
  }
  return limit ? { price: limit, time_in_force: orderType.value } : { type: "market" };
}

/** @type {(marketView: MarketView, accountView: AccountView) => ReturnType<typeof estimateOrder>} */
function estimateTicket(marketView, { availableBalances, ownLevels, feeTier }) {
  if (!stopPrice.disabled) return describeStopOrder();
  const order = {
    side: readSide(),
    quantity: Number(quantity.value),
    price: price.disabled ? undefined : Number(price.value),
  };
  const bookSide = order.side === "buy" ? "asks" : "bids";
  const levels = marketView.hasCurrentBook ? marketView.listLevels(bookSide) : undefined;
  const taker_fee_ppm = Math.min(
    marketView.market.taker_fee_ppm,
    feeTier?.taker_fee_ppm ?? Infinity,
  );
  return estimateOrder(
    order,
    { ...marketView.market, taker_fee_ppm },
    levels,
    ownLevels,
    availableBalances,
  );
}

/** @type {(marketView: MarketView, accountView: AccountView) => void} */
export function renderEstimate(marketView, accountView) {
  setContent("estimate", findInvalidInput() ? "" : estimateTicket(marketView, accountView).summary);
}

/** @param {HTMLInputElement} input */
function showInputError(input) {
  const message = `${input === quantity ? "Size" : "Price"} "${input.value}" is invalid. Use digits and a decimal point, such as 1234.5, with no commas and at most 18 decimal places.`;
  clearResult();
  setContent("ticket-result", createSpan("error", message));
  input.focus();
}

/** @type {(marketView: MarketView, accountView: AccountView) => Promise<void>} */
async function submitOrder(marketView, accountView) {
  const invalidInput = findInvalidInput();
  if (invalidInput) return showInputError(invalidInput);
  const [{ pair }, side, size] = [marketView.market, readSide(), readDecimal(quantity)];
  const terms = readTerms();
  const label = `${formatLabel(side)} ${size} ${pair} at ${terms.price ?? "market"}${describeStop(terms)}`;
  const { summary, warnings } = estimateTicket(marketView, accountView);
  const isAutoFunded = new FormData(form).has("auto_fund");
  // The estimate knows only this shard's balance.
  if (isAutoFunded) warnings.push("The order can also spend the funds in your other shards.");
  if (warnings.length > 0 && !(await confirmAction(label, [summary, ...warnings]))) return;
  // The size is required, so a repeated click, tap or key press cannot submit a second order.
  quantity.value = "";
  const hadFocus = document.activeElement === submitButton;
  submitButton.disabled = true;
  await placeOrder(label, {
    pair,
    side,
    quantity: size,
    ...terms,
    ...(isAutoFunded && { auto_fund: true }),
  });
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

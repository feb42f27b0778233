/** The order ticket. */

import { getElement, getTypedElement, setContent } from "./dom.js";
import { formatLabel } from "./format.js";
import { placeOrder } from "./requests.js";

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
  form.onsubmit = (event) => {
    event.preventDefault();
    submitOrder(market);
  };
  submitButton.disabled = false;
}

/** @param {Market} market */
async function submitOrder({ pair }) {
  const [side, size] = [String(new FormData(form).get("side")), quantity.value.trim()];
  const terms =
    orderType.value === "market"
      ? { type: "market" }
      : { price: price.value.trim(), time_in_force: orderType.value };
  // The size is required, so a repeated click, tap or key press cannot submit a second order.
  quantity.value = "";
  submitButton.disabled = true;
  const label = `${formatLabel(side)} ${size} ${pair} at ${terms.price ?? "market"}`;
  await placeOrder(label, { pair, side, quantity: size, ...terms });
  submitButton.disabled = false;
}

// Rows are replaced between a press and its release, so they receive no click. A touch that
// scrolls ends with pointercancel instead of pointerup.
const bookPanel = getElement("book-panel");
/** @param {PointerEvent} event */
bookPanel.onpointerdown = ({ target, pointerId, button }) => {
  const level = target instanceof Element && target.closest(".level");
  if (!(level instanceof HTMLElement) || button !== 0) return;
  bookPanel.setPointerCapture(pointerId);
  bookPanel.onpointerup = () => (price.value = level.dataset.price ?? "");
};
bookPanel.onlostpointercapture = () => (bookPanel.onpointerup = null);

/** Keeps the second half of a double click, and a held Enter key, from acting. */

/** Exceeds the usual double-click interval of 500 ms. */
export const DOUBLE_CLICK_INTERVAL_MS = 700;
const DOUBLE_CLICK_RADIUS_PX = 20;

/** @type {{event: MouseEvent, button: HTMLButtonElement} | undefined} */
let lastActivation;

/**
 * Returns whether `event` continues the click that activated a button. Its target can differ,
 * because a dialog that closes exposes the page under the pointer.
 * @param {MouseEvent} event
 */
function isRepeatedClick({ detail, target, timeStamp, clientX, clientY }) {
  if (detail > 1) return Boolean(lastActivation) || target instanceof HTMLButtonElement;
  if (detail === 0 || !lastActivation?.button.closest("dialog")) return false;
  // Some browsers report each tap as a first click.
  const { event } = lastActivation;
  return (
    timeStamp - event.timeStamp < DOUBLE_CLICK_INTERVAL_MS &&
    Math.hypot(clientX - event.clientX, clientY - event.clientY) < DOUBLE_CLICK_RADIUS_PX
  );
}

/** @param {Event} event */
function suppressEvent(event) {
  event.preventDefault();
  event.stopPropagation();
}

export function suppressRepeatedActivation() {
  const options = { capture: true };
  addEventListener("mousedown", (event) => isRepeatedClick(event) && suppressEvent(event), options);
  addEventListener(
    "click",
    (event) => {
      if (isRepeatedClick(event)) return suppressEvent(event);
      const button = event.target;
      lastActivation = button instanceof HTMLButtonElement ? { event, button } : undefined;
    },
    options,
  );
  addEventListener(
    "keydown",
    (event) => event.repeat && event.key === "Enter" && suppressEvent(event),
    options,
  );
}

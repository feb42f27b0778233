/** DOM helpers. Strings always become text nodes. */

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`#${id} is not an ${type.name}`);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @type {(className: string, text: string) => HTMLElement} */
export const createSpan = (className, text) => createElement("span", className, text);

/** @param {(HTMLElement | string)[]} cells */
export function createRow(...cells) {
  const children = cells.map((cell) => (typeof cell === "string" ? createSpan("", cell) : cell));
  return createElement("div", "row", ...children);
}

/**
 * `focusKey` identifies the button across calls of `replaceContent`.
 * @type {(label: string, onClick: () => void, focusKey?: string) => HTMLElement}
 */
export function createButton(label, onClick, focusKey = label) {
  const button = createElement("button", "", label);
  button.dataset.focusKey = focusKey;
  return Object.assign(button, { type: "button", onclick: onClick });
}

/** @param {Record<string, Node | string>} entries */
export function createDefinitions(entries) {
  return Object.entries(entries).flatMap(([term, value]) => [
    createElement("dt", "", term),
    createElement("dd", "", value),
  ]);
}

/** @type {(id: string, ...children: (Node | string)[]) => void} */
export function setContent(id, ...children) {
  replaceContent(getElement(id), ...children);
}

/**
 * Moves the focus from a replaced button to the new button with the same `focusKey`.
 * @type {(parent: HTMLElement, ...children: (Node | string)[]) => void}
 */
export function replaceContent(parent, ...children) {
  const focused = document.activeElement;
  parent.replaceChildren(...children);
  if (!(focused instanceof HTMLButtonElement) || focused.isConnected) return;
  [...parent.querySelectorAll("button")]
    .find((button) => button.dataset.focusKey === focused.dataset.focusKey)
    ?.focus({ preventScroll: true });
}

/**
 * Shows a modal dialog whose focused button declines.
 * @type {(title: string, paragraphs: string[]) => Promise<boolean>}
 */
export function confirmAction(title, paragraphs) {
  const dialog = getTypedElement("confirmation", HTMLDialogElement);
  dialog.replaceChildren(
    createElement("h2", "", title),
    ...paragraphs.map((text) => createElement("p", "", text)),
    createButton("Back", () => dialog.close()),
    createButton("Confirm", () => dialog.close("confirmed")),
  );
  Object.assign(dialog, { returnValue: "", ariaLabel: title }).showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => resolve(dialog.returnValue === "confirmed");
  });
}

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

/** @type {(label: string, onClick: () => void) => HTMLElement} */
export function createButton(label, onClick) {
  return Object.assign(createElement("button", "", label), { type: "button", onclick: onClick });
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
  getElement(id).replaceChildren(...children);
}

/** Makes a double click or a held Enter key activate a button only once. */
export function suppressRepeatedActivation() {
  const suppressEvent = (/** @type {Event} */ event) => {
    event.preventDefault();
    event.stopPropagation();
  };
  document.addEventListener(
    "click",
    (event) =>
      event.detail > 1 && event.target instanceof HTMLButtonElement && suppressEvent(event),
    { capture: true },
  );
  document.addEventListener(
    "keydown",
    (event) => event.repeat && event.key === "Enter" && suppressEvent(event),
    { capture: true },
  );
}

/** The account's feed. */

import { createButton, createRow, createSpan, getElement, getTypedElement } from "./dom.js";
import {
  describeDetail,
  describeOrder,
  formatLabel,
  formatTime,
  subtractDecimals,
} from "./format.js";
import { showReceipt } from "./receipt.js";
import { resolveFromReports } from "./requests.js";

const PAGE_SIZE = 200;
const REMOVAL_KINDS = ["reduced", "cancelled", "expired", "replaced"];

/** @type {(time: string, label: string, order: OrderPart, button: HTMLElement) => HTMLElement} */
export function createOrderRow(time, label, order, button) {
  const [size, price] = describeOrder(order);
  const row = createRow(
    createSpan("muted", formatTime(time)),
    formatLabel(label),
    createSpan(order.side, size),
    price,
    button,
  );
  row.dataset.time = time;
  row.title = new Date(time).toLocaleString();
  return row;
}

export class ActivityView {
  #stream;
  /** @type {Record<string, number> | undefined} The last feed index received, by shard. */
  #positions;
  /** @type {Map<string, string>} The open quantity in each order's last report, by order ID. */
  #openQuantities = new Map();
  /** Limits both the displayed rows and the updates that are replayed from each shard. */
  #rowLimit = PAGE_SIZE;
  #olderButton = getTypedElement("load-older", HTMLButtonElement);

  /** @param {import("./api.js").Stream} stream */
  constructor(stream) {
    this.#stream = stream;
    this.#olderButton.onclick = () => this.#loadOlderRows();
  }

  async #loadOlderRows() {
    this.#olderButton.disabled = true;
    this.#rowLimit += PAGE_SIZE;
    this.#positions = undefined;
    this.#openQuantities.clear();
    await this.#stream.callMethod("unsubscribe", { channel: "account" });
    await this.subscribeFeed();
  }

  async subscribeFeed() {
    if (!this.#positions) {
      const { after } = await this.#stream.callMethod("subscribe", { channel: "account" });
      await this.#stream.callMethod("unsubscribe", { channel: "account" });
      for (const shard in after) after[shard] = Math.max(0, after[shard] - this.#rowLimit);
      const start = await this.#resumeFeed(after);
      // A start above the requested index means that the earlier updates are pruned.
      this.#olderButton.disabled = Object.keys(after).every(
        (shard) => after[shard] === 0 || start[shard] > after[shard],
      );
    } else await this.#resumeFeed(this.#positions);
  }

  /** @param {Record<string, number>} after */
  async #resumeFeed(after) {
    const params = { channel: "account", after, skip_pruned: true };
    const result = await this.#stream.callMethod("subscribe", params);
    this.#positions = { ...result.after };
    return result.after;
  }

  /** @param {AccountUpdate} update */
  applyUpdate({ shard, feed_index, receipt_id, time, reports }) {
    if (this.#positions?.[shard] !== feed_index - 1) return;
    this.#positions[shard] = feed_index;
    resolveFromReports(reports);
    const list = getElement("activity");
    for (const [index, { kind, order, fill }] of reports.entries()) {
      if (!order) continue;
      const quantity = this.#trackQuantity(kind, order);
      if (index < reports.length - this.#rowLimit) {
        this.#olderButton.disabled = false;
        continue;
      }
      const button = createButton("Receipt", () => showReceipt(receipt_id));
      const row = createOrderRow(time, kind, { ...order, quantity, ...fill }, button);
      row.title = `${row.title}\n${describeDetail(kind, order, fill)}`.trim();
      row.id = `activity-${receipt_id}-${index}`;
      document.getElementById(row.id)?.remove();
      const older = [...list.querySelectorAll("div")].find(
        (other) => (other.dataset.time ?? "") <= time,
      );
      list.insertBefore(row, older ?? null);
      if (list.childElementCount > this.#rowLimit) {
        list.lastElementChild?.remove();
        this.#olderButton.disabled = false;
      }
    }
  }

  /**
   * Returns the quantity that a report concerns, unless it is a removal from an order whose
   * earlier reports precede the subscription.
   * @param {string} kind
   * @param {Order} order
   */
  #trackQuantity(kind, { order_id, quantity, open_quantity }) {
    const previous = this.#openQuantities.get(order_id);
    if (open_quantity === "0") this.#openQuantities.delete(order_id);
    else this.#openQuantities.set(order_id, open_quantity);
    if (!REMOVAL_KINDS.includes(kind)) return quantity;
    return previous && subtractDecimals(previous, open_quantity);
  }
}

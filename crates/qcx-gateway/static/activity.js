/** The account's feed. */

import { RETRY_DELAY_MS, fetchUpdates } from "./api.js";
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
/** After this many new rows, the list drops the rows that "Load older" added. */
const MAX_LIVE_ROW_COUNT = 5000;
const MAX_TIME = "9999";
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
  row.title = `${new Date(time).toLocaleString()}${order.stop_price ? `\n${size} ${price}` : ""}`;
  return row;
}

/**
 * @typedef {object} Entry A report that has an order.
 * @property {AccountUpdate} update
 * @property {number} index The index in the update's reports.
 * @property {Order} order
 * @property {string} [quantity] Absent for a removal until the order's previous report is loaded.
 * @property {HTMLElement} [row]
 */

/** @type {(left: string, right: string) => number} */
const compareTimes = (left, right) => Number(left > right) - Number(left < right);

/** @type {(left: Entry, right: Entry) => number} */
function compareEntries(left, right) {
  return (
    compareTimes(left.update.time, right.update.time) ||
    left.update.shard - right.update.shard ||
    left.update.feed_index - right.update.feed_index ||
    left.index - right.index
  );
}

/** @param {Entry} entry */
function createEntryRow({ update, index, order, quantity }) {
  const { kind, fill } = update.reports[index];
  const button = createButton("Receipt", () => showReceipt(update.receipt_id));
  const part = { ...order, quantity, ...(fill && { ...fill, stop_price: null }) };
  const row = createOrderRow(update.time, kind, part, button);
  const detail = describeDetail(kind, order, fill);
  if (fill) row.title = `${row.title}\n${detail}`;
  else if (detail) row.append(createSpan("cause degraded", detail));
  return row;
}

/** Shows every report from some time on. Earlier updates are read backwards, beside the live ones. */
export class ActivityView {
  #stream;
  /** @type {Record<string, number> | undefined} The last feed index received, by shard. */
  #positions;
  /** @type {Entry[]} Oldest first. */
  #entries = [];
  /**
   * By shard, the last update whose entries may be missing, and the time from which none is.
   * A shard that was read to its start has no cursor.
   * @type {Map<number, {end: number, time: string}>}
   */
  #cursors = new Map();
  #rowLimit = PAGE_SIZE;
  #isLoading = false;
  #olderButton = getTypedElement("load-older", HTMLButtonElement);

  /** @param {import("./api.js").Stream} stream */
  constructor(stream) {
    this.#stream = stream;
    this.#olderButton.onclick = () => {
      const rowCount = getElement("activity").childElementCount + PAGE_SIZE;
      this.#rowLimit = rowCount + MAX_LIVE_ROW_COUNT;
      this.#loadOlderRows(rowCount);
    };
  }

  async subscribeFeed() {
    const params = { channel: "account", after: this.#positions, skip_pruned: true };
    /** @type {{after: Record<string, number>}} */
    const { after } = await this.#stream.callMethod("subscribe", params);
    const previous = this.#positions;
    this.#positions = after;
    // The first subscription skips updates, and so does one that resumes in pruned updates.
    const skips = Object.entries(after).filter(([shard, end]) => end > (previous?.[shard] ?? 0));
    for (const [shard, end] of skips) this.#cursors.set(Number(shard), { end, time: MAX_TIME });
    if (skips.length > 0 && !this.#isLoading) await this.#loadOlderRows(PAGE_SIZE);
  }

  /** @param {number} rowCount */
  async #loadOlderRows(rowCount) {
    this.#isLoading = true;
    this.#renderEntries();
    for (;;) {
      const oldestTime = this.#entries.at(-rowCount)?.update.time ?? "";
      const cursors = [...this.#cursors].filter(([, { time }]) => time > oldestTime);
      if (cursors.length === 0) break;
      await this.#loadUpdates(cursors).catch(
        () => new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS)),
      );
    }
    this.#isLoading = false;
    this.#renderEntries();
  }

  /** @param {[number, {end: number}][]} cursors */
  async #loadUpdates(cursors) {
    const [after, ends] = [PAGE_SIZE, 0].map((offset) =>
      Object.fromEntries(cursors.map(([shard, { end }]) => [shard, Math.max(0, end - offset)])),
    );
    const updates = await fetchUpdates(after, ends, true);
    for (const [shard, cursor] of cursors) {
      if (this.#cursors.get(shard) !== cursor) continue;
      const [end, first] = [after[shard], updates.find((update) => update.shard === shard)];
      // A later first update means that the earlier ones are pruned.
      if (end > 0 && first?.feed_index === end + 1)
        this.#cursors.set(shard, { end, time: first.time });
      else this.#cursors.delete(shard);
    }
    this.#addUpdates(updates);
  }

  /** @param {AccountUpdate} update */
  applyUpdate(update) {
    if (this.#positions?.[update.shard] !== update.feed_index - 1) return;
    this.#positions[update.shard] = update.feed_index;
    this.#addUpdates([update]);
  }

  /** @param {AccountUpdate[]} updates */
  #addUpdates(updates) {
    for (const update of updates) {
      resolveFromReports(update.reports);
      for (const [index, { order }] of update.reports.entries())
        if (order) this.#entries.push({ update, index, order });
    }
    // The sort is stable, so an entry that was read twice keeps its row.
    this.#entries = this.#entries
      .sort(compareEntries)
      .filter((entry, index, all) => index === 0 || compareEntries(all[index - 1], entry) !== 0);
    this.#renderEntries();
  }

  #renderEntries() {
    this.#computeQuantities();
    const excessCount = this.#isLoading ? 0 : this.#entries.length - this.#rowLimit;
    for (const { update, row } of this.#entries.splice(0, excessCount)) {
      row?.remove();
      if (update.feed_index > (this.#cursors.get(update.shard)?.end ?? 0))
        this.#cursors.set(update.shard, { end: update.feed_index, time: update.time });
    }
    const startTime =
      [...this.#cursors.values()]
        .map(({ time }) => time)
        .sort()
        .at(-1) ?? "";
    const list = getElement("activity");
    let olderRow = null;
    for (const entry of this.#entries) {
      if (entry.update.time < startTime) entry.row?.remove();
      else {
        entry.row ??= createEntryRow(entry);
        if (!entry.row.isConnected) list.insertBefore(entry.row, olderRow);
        olderRow = entry.row;
      }
    }
    list.ariaBusy = `${this.#isLoading}`;
    this.#olderButton.disabled = this.#isLoading || this.#cursors.size === 0;
  }

  #computeQuantities() {
    /** @type {Map<string, string>} The open quantity in each order's last report, by order ID. */
    const openQuantities = new Map();
    for (const entry of this.#entries) {
      const { order_id, quantity, open_quantity, triggered_at } = entry.order;
      const previous = openQuantities.get(order_id);
      openQuantities.set(order_id, open_quantity);
      if (entry.quantity) continue;
      const { kind } = entry.update.reports[entry.index];
      // A bracket may have traded before its trigger.
      if (REMOVAL_KINDS.includes(kind) || (kind === "rejected" && triggered_at))
        entry.quantity = previous && subtractDecimals(previous, open_quantity);
      else entry.quantity = kind === "triggered" ? open_quantity : quantity;
      if (!entry.quantity) continue;
      entry.row?.remove();
      entry.row = undefined;
    }
  }
}

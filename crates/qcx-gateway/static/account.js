/** Balances, open orders and the account's feed. */

import { fetchJson, toApiError } from "./api.js";
import { createButton, createRow, createSpan, getElement, setContent } from "./dom.js";
import { formatDecimal, formatLabel, formatTime, subtractDecimals } from "./format.js";
import { showReceipt } from "./receipt.js";
import { cancelOrders, resolveFromReports } from "./requests.js";

const INITIAL_UPDATE_COUNT = 30;
const MAX_ACTIVITY_ROWS = 200;
/** Exceeds the usual double-click interval of 500 ms. */
const ROW_LOCK_DURATION_MS = 700;
const REMOVAL_KINDS = ["reduced", "cancelled", "expired", "replaced"];

/**
 * @typedef {Omit<Order, "quantity"> & {quantity?: string}} OrderPart
 * @param {OrderPart} part
 */
function describeOrder({ side, quantity, pair, price }) {
  return [
    `${formatLabel(side)} ${quantity ? `${formatDecimal(quantity)} ` : ""}${pair}`,
    `at ${price ? formatDecimal(price) : "market"}`,
  ];
}

/** @type {(time: string, label: string, order: OrderPart, button: HTMLElement) => HTMLElement} */
function createOrderRow(time, label, order, button) {
  const [size, price] = describeOrder(order);
  const row = createRow(
    createSpan("muted", formatTime(time)),
    formatLabel(label),
    createSpan(order.side, size),
    price,
    button,
  );
  row.dataset.time = time;
  return row;
}

export class AccountView {
  /** @type {Record<string, number> | undefined} The last feed index received, by shard. */
  #positions;
  #isDirty = true;
  /** @type {Map<string, string>} The open quantity in each order's last report, by order ID. */
  #openQuantities = new Map();
  #pair = "";
  /** Rows do not move until this time, so that a second press hits the same order. */
  #rowsLockedUntil = 0;

  constructor() {
    getElement("open-orders").onpointerdown = () => {
      this.#rowsLockedUntil = performance.now() + ROW_LOCK_DURATION_MS;
    };
  }

  /** @param {import("./api.js").Stream} stream */
  async subscribeFeed(stream) {
    this.#isDirty = true;
    if (!this.#positions) {
      const { after } = await stream.callMethod("subscribe", { channel: "account" });
      await stream.callMethod("unsubscribe", { channel: "account" });
      for (const shard in after) after[shard] = Math.max(0, after[shard] - INITIAL_UPDATE_COUNT);
      this.#positions = after;
    }
    const params = { channel: "account", after: this.#positions, skip_pruned: true };
    this.#positions = (await stream.callMethod("subscribe", params)).after;
  }

  /** @param {AccountUpdate} update */
  applyUpdate({ shard, feed_index, receipt_id, time, reports }) {
    if (this.#positions?.[shard] !== feed_index - 1) return;
    this.#positions[shard] = feed_index;
    this.#isDirty = true;
    resolveFromReports(reports);
    const list = getElement("activity");
    for (const [index, { kind, order, fill }] of reports.entries()) {
      if (!order) continue;
      const quantity = this.#trackQuantity(kind, order);
      if (index < reports.length - MAX_ACTIVITY_ROWS) continue;
      const button = createButton("Receipt", () => showReceipt(receipt_id));
      const older = [...list.querySelectorAll("div")].find(
        (row) => (row.dataset.time ?? "") <= time,
      );
      list.insertBefore(
        createOrderRow(time, kind, { ...order, quantity, ...fill }, button),
        older ?? null,
      );
      list.children[MAX_ACTIVITY_ROWS]?.remove();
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

  /** @param {Market} market */
  selectMarket({ pair, shard }) {
    this.#pair = pair;
    this.#isDirty = true;
    setContent("escrow-label", `Shard ${shard} escrow`);
    setContent("balances");
    this.#showOrders("Loading open orders…");
    const onclick = () => cancelOrders(`Cancel all ${pair}`, "orders", { pair });
    Object.assign(getElement("cancel-all"), { onclick, disabled: false });
  }

  /** @type {(emptyText: string, ...rows: HTMLElement[]) => void} */
  #showOrders(emptyText, ...rows) {
    getElement("open-orders").dataset.empty = emptyText;
    setContent("open-orders", ...rows);
  }

  #areRowsLocked() {
    return performance.now() < this.#rowsLockedUntil;
  }

  async refreshChanges() {
    if (!this.#isDirty || this.#areRowsLocked()) return;
    const pair = this.#pair;
    this.#isDirty = false;
    const query = new URLSearchParams({ pair });
    try {
      /** @type {[{orders: Order[]}, {account: string, balances: Record<string, string>[]}]} */
      const [{ orders }, { account, balances }] = await Promise.all([
        fetchJson(`orders?${query}`),
        fetchJson(`balances?${query}`),
      ]);
      if (pair !== this.#pair || this.#areRowsLocked()) {
        this.#isDirty = true;
        return;
      }
      const orderRows = orders.reverse().map((order) => {
        const openPart = { ...order, quantity: order.open_quantity };
        const button = createButton("Cancel", () =>
          cancelOrders(`Cancel: ${describeOrder(openPart).join(" ")}`, `orders/${order.order_id}`),
        );
        return createOrderRow(order.created_at, order.status, openPart, button);
      });
      const balanceRows = balances.map(({ asset, available, reserved }) =>
        createRow(asset, formatDecimal(available), formatDecimal(reserved)),
      );
      this.#showOrders("No open orders in this pair.", ...orderRows);
      setContent("balances", ...balanceRows);
      setContent("identity", `Account ${account}`);
    } catch (error) {
      this.#isDirty = true;
      if (pair !== this.#pair) return;
      this.#showOrders(`Open orders are unavailable: ${toApiError(error).message}.`);
      setContent("balances");
    }
  }
}

/** Balances and open orders. */

import { createOrderRow } from "./activity.js";
import { fetchJson, toApiError } from "./api.js";
import { createButton, createRow, getElement, getTypedElement, setContent } from "./dom.js";
import { describeFeeTier, describeOrder, formatDecimal } from "./format.js";
import { DOUBLE_CLICK_INTERVAL_MS } from "./repeated_input.js";
import { cancelOrder, cancelOrders } from "./requests.js";
import { renderCancellationFailures } from "./results.js";

const PAGE_SIZE = 100;
const MAX_API_PAGE_SIZE = 10_000;

/** @type {(pair: string, limit: number, after?: string) => Promise<{orders: Order[], next?: string}>} */
function fetchOrderPage(pair, limit, after) {
  const query = new URLSearchParams({
    ...(pair && { pair }),
    limit: `${limit}`,
    ...(after && { after }),
  });
  return fetchJson(`orders?${query}`);
}

/** @param {string} pair */
async function fetchAllOrders(pair) {
  const orders = [];
  let after;
  do {
    const page = await fetchOrderPage(pair, MAX_API_PAGE_SIZE, after);
    orders.push(...page.orders);
    after = page.next;
  } while (after);
  return orders;
}

/** @param {Order[]} orders */
function sumOpenQuantities(orders) {
  const quantities = new Map();
  for (const order of orders) {
    const price = order.stop_price && !order.triggered_at ? order.take_profit_price : order.price;
    quantities.set(price, (quantities.get(price) ?? 0) + Number(order.open_quantity));
  }
  return quantities;
}

export class AccountView {
  /** @type {Map<string, number>} The open quantity in the selected pair, by price. */
  ownLevels = new Map();
  /** @type {Map<string, string> | undefined} By asset, in the selected pair's shard. */
  availableBalances;
  /** @type {FeeTier | null | undefined} In the selected pair's shard. */
  feeTier;
  #isDirty = true;
  #pair = "";
  #allPairsInput = getTypedElement("all-pairs", HTMLInputElement);
  /** @type {string[]} The `after` of each page from the second to the selected one. */
  #cursors = [];
  /** Rows do not move until this time, so that a second press hits the same order. */
  #rowsLockedUntil = 0;
  /** @type {Set<string>} The orders whose cancellation is in flight or has succeeded. */
  #cancelledIds = new Set();
  /** The cursors of the displayed page buttons, and whether a next page exists, as JSON. */
  #pageButtonState = "";
  #nextCursor = "";

  constructor() {
    getElement("open-orders").onpointerdown = () => {
      this.#rowsLockedUntil = performance.now() + DOUBLE_CLICK_INTERVAL_MS;
    };
    this.#allPairsInput.onchange = () => this.#selectPage([]);
  }

  invalidateData() {
    this.#isDirty = true;
  }

  /** @param {Market} market */
  selectMarket({ pair, shard }) {
    this.#pair = pair;
    this.#clearPairData();
    this.#selectPage([]);
    setContent("escrow-label", `Shard ${shard} escrow`);
    const label = `Cancel all ${pair}`;
    const onclick = () => cancelOrders(label, pair);
    Object.assign(getElement("cancel-all"), { onclick, disabled: false, textContent: label });
  }

  #clearPairData() {
    this.ownLevels = new Map();
    this.availableBalances = this.feeTier = undefined;
    setContent("fee-tier");
    setContent("balances");
  }

  /** @param {string[]} cursors A new array, whose identity invalidates the pending reads. */
  #selectPage(cursors) {
    this.#cursors = cursors;
    this.#isDirty = true;
    this.#showOrders("Loading open orders…");
    if (cursors.length === 0) this.#showPageButtons(undefined);
  }

  /** @param {string | undefined} next */
  #showPageButtons(next) {
    const cursors = this.#cursors;
    this.#nextCursor = next ?? "";
    // A button that is replaced between a press and its release receives no click.
    const state = JSON.stringify([cursors, Boolean(next)]);
    if (state === this.#pageButtonState) return;
    this.#pageButtonState = state;
    const buttons = [];
    if (cursors.length > 0)
      buttons.push(createButton("Previous", () => this.#selectPage(cursors.slice(0, -1))));
    if (next)
      buttons.push(createButton("Next", () => this.#selectPage([...cursors, this.#nextCursor])));
    setContent(
      "order-pages",
      ...(buttons.length > 0 ? [`Page ${cursors.length + 1}`, ...buttons] : []),
    );
  }

  /** @type {(emptyText: string, ...rows: HTMLElement[]) => void} */
  #showOrders(emptyText, ...rows) {
    getElement("open-orders").dataset.empty = emptyText;
    setContent("open-orders", ...rows);
    renderCancellationFailures();
  }

  /** @param {Order} order */
  async #cancelOrder(order) {
    if (this.#cancelledIds.has(order.order_id)) return;
    this.#cancelledIds.add(order.order_id);
    const label = `Cancel: ${describeOrder(order).join(" ")}`;
    if (!(await cancelOrder(label, order.order_id))) this.#cancelledIds.delete(order.order_id);
  }

  #areRowsLocked() {
    return performance.now() < this.#rowsLockedUntil;
  }

  async refreshChanges() {
    if (!this.#isDirty || this.#areRowsLocked()) return;
    const [pair, cursors] = [this.#pair, this.#cursors];
    const pairFilter = this.#allPairsInput.checked ? "" : pair;
    this.#isDirty = false;
    try {
      /** @type {[{orders: Order[], next?: string}, {account: string, balances: Record<string, string>[]}, {shards: {is_frozen: boolean, fee_tier: FeeTier | null}[]}]} */
      const [{ orders, next }, { account, balances }, { shards }] = await Promise.all([
        fetchOrderPage(pairFilter, PAGE_SIZE, cursors.at(-1)),
        fetchJson(`balances?${new URLSearchParams({ pair })}`),
        fetchJson(`account?${new URLSearchParams({ pair })}`),
      ]);
      const pairOrders =
        next || cursors.length > 0
          ? await fetchAllOrders(pair)
          : orders.filter((order) => order.pair === pair);
      if (cursors !== this.#cursors || this.#areRowsLocked()) {
        this.#isDirty = true;
        return;
      }
      if (orders.length === 0 && cursors.length > 0) return this.#selectPage(cursors.slice(0, -1));
      this.ownLevels = sumOpenQuantities(pairOrders);
      this.availableBalances = new Map(balances.map(({ asset, available }) => [asset, available]));
      const orderRows = orders.map((order) => {
        const openPart = { ...order, quantity: order.open_quantity };
        const button = createButton("Cancel", () => this.#cancelOrder(openPart), order.order_id);
        const row = createOrderRow(order.created_at, order.status, openPart, button);
        row.dataset.orderId = order.order_id;
        return row;
      });
      const balanceRows = balances.map(({ asset, available, reserved }) =>
        createRow(asset, formatDecimal(available), formatDecimal(reserved)),
      );
      this.#showOrders(`No open orders in ${pairFilter || "any pair"}.`, ...orderRows);
      this.#showPageButtons(next);
      setContent("balances", ...balanceRows);
      this.feeTier = shards[0]?.fee_tier;
      setContent("fee-tier", describeFeeTier(this.feeTier));
      setContent("identity", `Account ${account}${shards[0]?.is_frozen ? " (frozen)" : ""}`);
    } catch (error) {
      this.#isDirty = true;
      if (cursors !== this.#cursors) return;
      this.#showOrders(`Open orders are unavailable: ${toApiError(error).message}.`);
      this.#clearPairData();
    }
  }
}

/** Balances and open orders. */

import { createOrderRow } from "./activity.js";
import { fetchJson, toApiError } from "./api.js";
import { createButton, createRow, getElement, getTypedElement, setContent } from "./dom.js";
import { describeOrder, formatDecimal } from "./format.js";
import { cancelOrders } from "./requests.js";

const PAGE_SIZE = 100;
const MAX_API_PAGE_SIZE = 10_000;
/** Exceeds the usual double-click interval of 500 ms. */
const ROW_LOCK_DURATION_MS = 700;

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

export class AccountView {
  /** @type {Set<string>} The prices of the open orders in the selected pair. */
  ownLevels = new Set();
  /** @type {Map<string, string> | undefined} By asset, in the selected pair's shard. */
  availableBalances;
  #isDirty = true;
  #pair = "";
  #allPairsInput = getTypedElement("all-pairs", HTMLInputElement);
  /** @type {string[]} The `after` of each page from the second to the selected one. */
  #cursors = [];
  /** Rows do not move until this time, so that a second press hits the same order. */
  #rowsLockedUntil = 0;

  constructor() {
    getElement("open-orders").onpointerdown = () => {
      this.#rowsLockedUntil = performance.now() + ROW_LOCK_DURATION_MS;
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
    const onclick = () => cancelOrders(label, "orders", { pair });
    Object.assign(getElement("cancel-all"), { onclick, disabled: false, textContent: label });
  }

  #clearPairData() {
    this.ownLevels = new Set();
    this.availableBalances = undefined;
    setContent("balances");
  }

  /** @param {string[]} cursors A new array, whose identity invalidates the pending reads. */
  #selectPage(cursors) {
    this.#cursors = cursors;
    this.#isDirty = true;
    this.#showOrders("Loading open orders…");
    if (cursors.length === 0) setContent("order-pages");
  }

  /** @param {string | undefined} next */
  #showPageButtons(next) {
    const cursors = this.#cursors;
    const buttons = [];
    if (cursors.length > 0)
      buttons.push(createButton("Previous", () => this.#selectPage(cursors.slice(0, -1))));
    if (next) buttons.push(createButton("Next", () => this.#selectPage([...cursors, next])));
    setContent(
      "order-pages",
      ...(buttons.length > 0 ? [`Page ${cursors.length + 1}`, ...buttons] : []),
    );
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
    const [pair, cursors] = [this.#pair, this.#cursors];
    const pairFilter = this.#allPairsInput.checked ? "" : pair;
    this.#isDirty = false;
    try {
      /** @type {[{orders: Order[], next?: string}, {account: string, balances: Record<string, string>[]}, {shards: {is_frozen: boolean}[]}]} */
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
      this.ownLevels = new Set(pairOrders.map(({ price }) => price ?? ""));
      this.availableBalances = new Map(balances.map(({ asset, available }) => [asset, available]));
      const orderRows = orders.map((order) => {
        const openPart = { ...order, quantity: order.open_quantity };
        const button = createButton(
          "Cancel",
          () =>
            cancelOrders(
              `Cancel: ${describeOrder(openPart).join(" ")}`,
              `orders/${order.order_id}`,
            ),
          order.order_id,
        );
        return createOrderRow(order.created_at, order.status, openPart, button);
      });
      const balanceRows = balances.map(({ asset, available, reserved }) =>
        createRow(asset, formatDecimal(available), formatDecimal(reserved)),
      );
      this.#showOrders(`No open orders in ${pairFilter || "any pair"}.`, ...orderRows);
      this.#showPageButtons(next);
      setContent("balances", ...balanceRows);
      setContent("identity", `Account ${account}${shards[0]?.is_frozen ? " (frozen)" : ""}`);
    } catch (error) {
      this.#isDirty = true;
      if (cursors !== this.#cursors) return;
      this.#showOrders(`Open orders are unavailable: ${toApiError(error).message}.`);
      this.#clearPairData();
    }
  }
}

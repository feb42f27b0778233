/** Balances, open orders and the account's feed. */

import { fetchJson, toApiError } from "./api.js";
import { createButton, createRow, createSpan, getElement, setContent } from "./dom.js";
import { formatDecimal, formatLabel, formatTime } from "./format.js";
import { showReceipt } from "./receipt.js";
import { sendRequest } from "./ticket.js";

const INITIAL_UPDATE_COUNT = 30;
const MAX_ACTIVITY_ROWS = 200;

/** @type {(time: string, label: string, order: Order, button: HTMLElement) => HTMLElement} */
function createOrderRow(time, label, { side, quantity, pair, price }, button) {
  const row = createRow(
    createSpan("muted", formatTime(time)),
    formatLabel(label),
    createSpan(side, `${formatLabel(side)} ${formatDecimal(quantity)} ${pair}`),
    price ? `at ${formatDecimal(price)}` : "at market",
    button,
  );
  row.dataset.time = time;
  return row;
}

export class AccountView {
  /** @type {Record<string, number> | undefined} The last feed index received, by shard. */
  #positions;
  #isDirty = true;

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
    const list = getElement("activity");
    for (const { kind, order, fill } of reports.slice(-MAX_ACTIVITY_ROWS)) {
      if (!order) continue;
      const button = createButton("Receipt", () => showReceipt(receipt_id));
      const older = [...list.querySelectorAll("div")].find(
        (row) => (row.dataset.time ?? "") <= time,
      );
      list.insertBefore(createOrderRow(time, kind, { ...order, ...fill }, button), older ?? null);
      list.children[MAX_ACTIVITY_ROWS]?.remove();
    }
  }

  /** @param {Market} market */
  selectMarket({ pair, shard }) {
    this.#isDirty = true;
    setContent("escrow-label", `Shard ${shard} escrow`);
    setContent("balances");
    setContent("open-orders");
    getElement("cancel-all").onclick = () =>
      sendRequest(`orders?${new URLSearchParams({ pair })}`, "DELETE");
  }

  /** @param {Market} market */
  async refreshChanges({ pair }) {
    if (!this.#isDirty) return;
    this.#isDirty = false;
    const query = new URLSearchParams({ pair });
    try {
      /** @type {[{orders: Order[]}, {account: string, balances: Record<string, string>[]}]} */
      const [{ orders }, { account, balances }] = await Promise.all([
        fetchJson(`orders?${query}`),
        fetchJson(`balances?${query}`),
      ]);
      const orderRows = orders.reverse().map((order) => {
        const button = createButton("Cancel", () =>
          sendRequest(`orders/${order.order_id}`, "DELETE"),
        );
        return createOrderRow(
          order.created_at,
          order.status,
          { ...order, quantity: order.open_quantity },
          button,
        );
      });
      const balanceRows = balances.map(({ asset, available, reserved }) =>
        createRow(asset, formatDecimal(available), formatDecimal(reserved)),
      );
      setContent("open-orders", ...orderRows);
      setContent("balances", ...balanceRows);
      setContent("identity", `Account ${account}`);
    } catch (error) {
      this.#isDirty = true;
      setContent("open-orders", createRow(createSpan("error", toApiError(error).message)));
    }
  }
}

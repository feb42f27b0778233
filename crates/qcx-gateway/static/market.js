/** The order book, the trades and the quote of one pair. */

import { createDefinitions, createRow, createSpan, getElement, setContent } from "./dom.js";
import { formatDecimal, formatRounded, formatTime } from "./format.js";

const ROW_HEIGHT_PX = 20;
const MAX_TRADE_COUNT = 50;

export class MarketView {
  /** @type {Record<"bids" | "asks", Map<string, string>>} Quantities by price. */
  #levels = { bids: new Map(), asks: new Map() };
  /** @type {Trade[]} Newest first. */
  #trades = [];
  #isDirty = true;

  /** @param {Market} market */
  constructor(market) {
    this.market = market;
  }

  /** @param {MarketMessage} message */
  applyMessage(message) {
    if (message.pair !== this.market.pair) return;
    const isSnapshot = message.type === "snapshot";
    this.#isDirty = true;
    if (message.channel === "trades") {
      const trades = isSnapshot ? message.trades : message.trades.reverse().concat(this.#trades);
      this.#trades = trades.slice(0, MAX_TRADE_COUNT);
      return;
    }
    for (const side of /** @type {const} */ (["bids", "asks"])) {
      if (isSnapshot) this.#levels[side].clear();
      for (const [price, quantity] of message[side]) {
        if (quantity === "0") this.#levels[side].delete(price);
        else this.#levels[side].set(price, quantity);
      }
    }
    setContent("book-sequence", `#${message.sequence}`);
  }

  renderChanges() {
    if (!this.#isDirty) return;
    this.#isDirty = false;
    const { tick_size, lot_size } = this.market;
    const [bid, ask] = [this.#renderSide("bids"), this.#renderSide("asks")];
    const spread = bid && ask ? formatRounded(Number(ask) - Number(bid), tick_size) : "–";
    const [bestBid, bestAsk] = [bid, ask].map((price) =>
      price ? formatDecimal(price, tick_size) : "–",
    );
    setContent("spread", `Spread ${spread}`);
    setContent(
      "quote",
      ...createDefinitions({
        "Best bid": bestBid,
        "Best ask": bestAsk,
        Shard: `${this.market.shard}`,
      }),
    );
    const createPrice = (/** @type {Trade} */ trade) =>
      createSpan(trade.taker_side, formatDecimal(trade.price, tick_size));
    const rows = this.#trades.map((trade) =>
      createRow(
        createPrice(trade),
        formatDecimal(trade.quantity, lot_size),
        createSpan("muted", formatTime(trade.time)),
      ),
    );
    setContent("trades", ...rows);
    setContent("last-price", ...this.#trades.slice(0, 1).map(createPrice));
  }

  /**
   * @param {"bids" | "asks"} side
   * @returns {string | undefined} The best price.
   */
  #renderSide(side) {
    const { tick_size, lot_size } = this.market;
    const direction = side === "bids" ? -1 : 1;
    const levels = [...this.#levels[side]]
      .sort(([left], [right]) => direction * (Number(left) - Number(right)))
      .slice(0, Math.max(1, getElement(side).clientHeight / ROW_HEIGHT_PX));
    const maxTotal = levels.reduce((sum, [, quantity]) => sum + Number(quantity), 0);
    let total = 0;
    const rows = levels.map(([price, quantity]) => {
      total += Number(quantity);
      const priceCell = createSpan(
        side === "bids" ? "buy" : "sell",
        formatDecimal(price, tick_size),
      );
      const row = createRow(
        priceCell,
        formatDecimal(quantity, lot_size),
        formatRounded(total, lot_size),
      );
      row.classList.add("level");
      row.dataset.price = price;
      row.style.setProperty("--depth", `${(100 * total) / maxTotal}%`);
      return row;
    });
    setContent(side, ...rows);
    return levels[0]?.[0];
  }
}

/** The order book, the trades and the quote of one pair. */

import { createDefinitions, createRow, createSpan, getElement, setContent } from "./dom.js";
import { formatDecimal, formatRounded, formatTime } from "./format.js";

const ROW_HEIGHT_PX = 20;
const MAX_TRADE_COUNT = 50;

export class MarketView {
  /** True from a snapshot until its connection closes. */
  hasCurrentBook = false;
  /** @type {Record<"bids" | "asks", Map<string, string>>} Quantities by price. */
  #levels = { bids: new Map(), asks: new Map() };
  /** @type {Trade[]} Newest first. */
  #trades = [];
  #isDirty = true;
  /** @type {Map<string, number>} */
  #ownLevels = new Map();

  /** @param {Market} market */
  constructor(market) {
    this.market = market;
    for (const id of ["book-sequence", "bids", "asks"]) setContent(id);
    for (const id of ["bids", "asks"]) getElement(id).onscroll = () => (this.#isDirty = true);
  }

  /**
   * @param {"bids" | "asks"} side
   * @returns {Level[]} Best first.
   */
  listLevels(side) {
    const direction = side === "bids" ? -1 : 1;
    return [...this.#levels[side]].sort(
      ([left], [right]) => direction * (Number(left) - Number(right)),
    );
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
    this.hasCurrentBook ||= isSnapshot;
    setContent("book-sequence", `#${message.sequence}`);
  }

  /** @param {Map<string, number>} ownLevels The account's open quantity by price. */
  renderChanges(ownLevels) {
    if (!this.#isDirty && ownLevels === this.#ownLevels) return;
    this.#ownLevels = ownLevels;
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
    // Rendering extends one viewport beyond the scroll position.
    const { scrollTop, clientHeight } = getElement(side);
    const rowCount = 1 + (Math.abs(scrollTop) + 2 * clientHeight) / ROW_HEIGHT_PX;
    const levels = this.listLevels(side).slice(0, rowCount);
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
      if (this.#ownLevels.has(price)) {
        row.classList.add("own");
        row.title = "You have an order at this price";
      }
      row.dataset.price = price;
      row.style.setProperty("--depth", `${(100 * total) / maxTotal}%`);
      return row;
    });
    setContent(side, ...rows);
    return levels[0]?.[0];
  }
}

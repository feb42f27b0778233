/** Signs in, and connects the views to the gateway. */

import { AccountView } from "./account.js";
import { Stream, fetchJson, getToken, repeatTask, saveToken, toApiError } from "./api.js";
import { MAX_CANDLE_COUNT, drawChart } from "./chart.js";
import { getElement, getTypedElement, setContent } from "./dom.js";
import { createStatus, refreshHealth } from "./health.js";
import { MarketView } from "./market.js";
import { showReceipt } from "./receipt.js";
import { prepareTicket } from "./ticket.js";

const RENDER_INTERVAL_MS = 100;
const REFRESH_INTERVAL_MS = 500;

const stream = new Stream();
const accountView = new AccountView();
/** @type {MarketView} */
let marketView;

/** @param {"subscribe" | "unsubscribe"} method */
function changeMarketSubscriptions(method) {
  for (const channel of ["depth", "trades"]) {
    stream.callMethod(method, { channel, pair: marketView.market.pair });
  }
}

/** @param {Market} market */
function selectMarket(market) {
  if (marketView) changeMarketSubscriptions("unsubscribe");
  marketView = new MarketView(market);
  changeMarketSubscriptions("subscribe");
  accountView.selectMarket(market);
  prepareTicket(market);
  drawChart([], market.tick_size);
}

async function refreshChart() {
  const { market } = marketView;
  const seconds = new FormData(getTypedElement("interval", HTMLFormElement)).get("seconds");
  const query = `interval_seconds=${seconds}&limit=${MAX_CANDLE_COUNT}`;
  // The connection status and the health panel report a failure.
  const response = await fetchJson(
    `markets/${encodeURIComponent(market.pair)}/candles?${query}`,
  ).catch(() => undefined);
  if (response && market === marketView.market) drawChart(response.candles, market.tick_size);
}

/** @param {boolean} isConnected */
function showConnection(isConnected) {
  getElement("console").classList.toggle("stale", !isConnected);
  setContent(
    "connection",
    isConnected
      ? createStatus("healthy", "Connected")
      : createStatus("unavailable", "Reconnecting"),
  );
}

async function startTrading() {
  /** @type {{markets: Market[]}} */
  const { markets } = await fetchJson("markets").catch(() => ({ markets: [] }));
  if (markets.length === 0) {
    setContent("connection", createStatus("degraded", "Waiting for the list of pairs"));
    setTimeout(startTrading, REFRESH_INTERVAL_MS);
    return;
  }
  const pairSelect = getTypedElement("pair", HTMLSelectElement);
  pairSelect.append(...markets.map(({ pair }) => new Option(pair)));
  pairSelect.onchange = () => selectMarket(markets[pairSelect.selectedIndex]);
  selectMarket(markets[0]);
  stream.openConnection({
    onOpen() {
      showConnection(true);
      changeMarketSubscriptions("subscribe");
      accountView.subscribeFeed(stream);
    },
    onClose: () => showConnection(false),
    onMessage(message) {
      if (message.channel === "account") accountView.applyUpdate(message);
      else marketView.applyMessage(message);
    },
  });
  setInterval(() => marketView.renderChanges(), RENDER_INTERVAL_MS);
  repeatTask(() => accountView.refreshChanges(marketView.market), RENDER_INTERVAL_MS);
  repeatTask(refreshChart, REFRESH_INTERVAL_MS);
}

async function signIn() {
  const form = getTypedElement("login", HTMLFormElement);
  for (;;) {
    const error = getToken()
      ? await fetchJson("health").then(() => undefined, toApiError)
      : { message: "" };
    form.hidden = !error;
    if (!error) return;
    setContent("login-error", error.message);
    await new Promise((resolve) => {
      form.onsubmit = (event) => resolve(event.preventDefault());
    });
    saveToken(String(new FormData(form).get("token")));
  }
}

const linkToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (linkToken) {
  saveToken(linkToken);
  history.replaceState(null, "", location.pathname);
}
await signIn();
getElement("console").hidden = false;
getElement("receipt-lookup").onsubmit = (event) => {
  event.preventDefault();
  showReceipt(getTypedElement("receipt-id", HTMLInputElement).value.trim());
};
repeatTask(refreshHealth, REFRESH_INTERVAL_MS);
startTrading();

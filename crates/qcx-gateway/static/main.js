/** Signs in, and connects the views to the gateway. */

import { AccountView } from "./account.js";
import { Stream, fetchJson, getToken, repeatTask, saveToken, toApiError } from "./api.js";
import { MAX_CANDLE_COUNT, drawChart } from "./chart.js";
import { getElement, getTypedElement, setContent, suppressRepeatedActivation } from "./dom.js";
import { createStatus, refreshHealth } from "./health.js";
import { MarketView } from "./market.js";
import { showReceipt } from "./receipt.js";
import { refreshUnknownOrders, restoreRequests } from "./requests.js";
import { prepareTicket } from "./ticket.js";

const RENDER_INTERVAL_MS = 100;
const REFRESH_INTERVAL_MS = 500;

const stream = new Stream();
const accountView = new AccountView();
/** @type {MarketView} */
let marketView;
/** @type {Market[]} In the order of the options of `#pair`. */
const markets = [];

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
  drawChart([], market.tick_size, "Loading trades…");
}

async function refreshChart() {
  const { market } = marketView;
  const seconds = new FormData(getTypedElement("interval", HTMLFormElement)).get("seconds");
  const query = `interval_seconds=${seconds}&limit=${MAX_CANDLE_COUNT}`;
  // The connection status and the health panel report a failure.
  const response = await fetchJson(
    `markets/${encodeURIComponent(market.pair)}/candles?${query}`,
  ).catch(() => undefined);
  if (!response || market !== marketView.market) return;
  drawChart(
    response.candles,
    market.tick_size,
    `No ${response.complete_since ? "complete candle" : "trades"} yet.`,
  );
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

/** Repeats until every shard has listed its pairs. */
async function loadMarkets() {
  /** @type {{markets: Market[], unavailable_shards: number[]} | undefined} */
  const response = await fetchJson("markets").catch(() => undefined);
  const pairSelect = getTypedElement("pair", HTMLSelectElement);
  pairSelect.onchange = () => selectMarket(markets[pairSelect.selectedIndex]);
  for (const market of response?.markets ?? []) {
    if (markets.some(({ pair }) => pair === market.pair)) continue;
    markets.push(market);
    pairSelect.append(new Option(market.pair));
  }
  if (!marketView && markets.length > 0) startTrading();
  if (response?.unavailable_shards.length !== 0) setTimeout(loadMarkets, REFRESH_INTERVAL_MS);
}

function startTrading() {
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
  repeatTask(() => accountView.refreshChanges(), RENDER_INTERVAL_MS);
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
suppressRepeatedActivation();
restoreRequests();
repeatTask(refreshUnknownOrders, REFRESH_INTERVAL_MS);
repeatTask(refreshHealth, REFRESH_INTERVAL_MS);
loadMarkets();

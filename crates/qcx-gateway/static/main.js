/** Signs in, and connects the views to the gateway. */

import { AccountView } from "./account.js";
import { ActivityView } from "./activity.js";
import {
  Stream,
  fetchHealth,
  fetchJson,
  getToken,
  repeatTask,
  saveToken,
  toApiError,
} from "./api.js";
import { MAX_CANDLE_COUNT, drawChart } from "./chart.js";
import { confirmAction, getElement, getTypedElement, setContent } from "./dom.js";
import { refreshHealth, updateConnection } from "./health.js";
import { MarketView } from "./market.js";
import { clearReceipt, saveClusterDirectory, showReceipt } from "./receipt.js";
import { suppressRepeatedActivation } from "./repeated_input.js";
import { listUnresolvedLabels, refreshRequests, restoreRequests } from "./requests.js";
import { clearResult } from "./results.js";
import { prepareTicket, renderEstimate, renderRules } from "./ticket.js";
import { TotalsView } from "./totals.js";

const PAIR_KEY = "qcx-pair";
const RENDER_INTERVAL_MS = 100;
const REFRESH_INTERVAL_MS = 500;
const TOTALS_INTERVAL_MS = 1000;
const LISTINGS_INTERVAL_MS = 10_000;

const stream = new Stream();
const accountView = new AccountView();
const totalsView = new TotalsView();
const activityView = new ActivityView(stream);
/** @type {MarketView} */
let marketView;
/** @type {Market[]} In the order of the options of `#pair`. */
const markets = [];

/** The interval of the current subscription to candles. */
let candleSeconds = 1;
/** @type {CandleMessage | undefined} The subscription's state, once it has a snapshot. */
let chartMessage;

/** @param {"subscribe" | "unsubscribe"} method */
function changeCandleSubscription(method) {
  const form = new FormData(getTypedElement("interval", HTMLFormElement));
  if (method === "subscribe") candleSeconds = Number(form.get("seconds"));
  stream.callMethod(method, {
    channel: "candles",
    pair: marketView.market.pair,
    interval_seconds: candleSeconds,
  });
}

/** @param {"subscribe" | "unsubscribe"} method */
function changeMarketSubscriptions(method) {
  changeCandleSubscription(method);
  for (const channel of ["depth", "trades", "markets"]) {
    stream.callMethod(method, { channel, pair: marketView.market.pair });
  }
}

/** @param {Market} market */
function selectMarket(market) {
  if (marketView) changeMarketSubscriptions("unsubscribe");
  marketView = new MarketView(market);
  changeMarketSubscriptions("subscribe");
  accountView.selectMarket(market);
  prepareTicket({ marketView, accountView, totalsView });
  clearResult();
  clearReceipt();
  updateConnection({ shard: market.shard });
  renderMarket();
  chartMessage = undefined;
  renderChart();
}

function renderMarket() {
  marketView.renderChanges(accountView.ownLevels);
  renderEstimate({ marketView, accountView, totalsView });
}

/** @param {CandleMessage} message */
function applyCandles(message) {
  if (message.pair !== marketView.market.pair || message.interval_seconds !== candleSeconds) return;
  const earlier = message.type === "update" ? (chartMessage?.candles ?? []) : [];
  const rows = new Map([...earlier, ...message.candles].map((candle) => [candle.time, candle]));
  const candles = [...rows.values()].sort(
    (left, right) => Date.parse(left.time) - Date.parse(right.time),
  );
  chartMessage = { ...message, candles: candles.slice(-MAX_CANDLE_COUNT) };
  renderChart();
}

function renderChart() {
  const missing = chartMessage?.complete_since ? "complete candle" : "trades";
  const placeholder = chartMessage ? `No ${missing} yet.` : "Loading trades…";
  drawChart(chartMessage?.candles ?? [], marketView.market.tick_size, placeholder);
}

/** @param {Market[]} rows The pairs whose rules have changed. */
function applyRules(rows) {
  const { market } = marketView;
  Object.assign(
    market,
    rows.find(({ pair }) => pair === market.pair),
  );
  renderRules(market);
}

/** Repeats, and sooner while a shard has not listed its pairs. */
async function loadMarkets() {
  /** @type {{markets: Market[], unavailable_shards: number[]} | undefined} */
  const response = await fetchJson("markets").catch(() => undefined);
  const pairSelect = getTypedElement("pair", HTMLSelectElement);
  pairSelect.onchange = () => {
    sessionStorage.setItem(PAIR_KEY, pairSelect.value);
    selectMarket(markets[pairSelect.selectedIndex]);
  };
  for (const market of response?.markets ?? []) {
    if (markets.some(({ pair }) => pair === market.pair)) continue;
    markets.push(market);
    pairSelect.append(new Option(market.pair));
  }
  if (!marketView && markets.length > 0) startTrading();
  const isComplete = response?.unavailable_shards.length === 0;
  setTimeout(loadMarkets, isComplete ? LISTINGS_INTERVAL_MS : REFRESH_INTERVAL_MS);
}

function startTrading() {
  const savedPair = sessionStorage.getItem(PAIR_KEY);
  const index = Math.max(
    0,
    markets.findIndex(({ pair }) => pair === savedPair),
  );
  getTypedElement("pair", HTMLSelectElement).selectedIndex = index;
  selectMarket(markets[index]);
  stream.openConnection({
    onOpen() {
      updateConnection({ isConnected: true });
      stream.callMethod("subscribe", { channel: "status" });
      changeMarketSubscriptions("subscribe");
      accountView.invalidateData();
      totalsView.invalidateData();
      activityView.subscribeFeed();
    },
    onClose() {
      marketView.hasCurrentBook = false;
      updateConnection({ isConnected: false, unavailableShards: [] });
      totalsView.setUnavailableShards([]);
    },
    onMessage(message) {
      if (message.channel === "account") {
        activityView.applyUpdate(message);
        accountView.invalidateData();
        totalsView.invalidateData();
      } else if (message.channel === "markets") applyRules(message.markets);
      else if (message.channel === "candles") applyCandles(message);
      else if (message.channel) marketView.applyMessage(message);
      else {
        updateConnection({ unavailableShards: message.unavailable_shards });
        totalsView.setUnavailableShards(message.unavailable_shards);
      }
    },
  });
  setInterval(renderMarket, RENDER_INTERVAL_MS);
  repeatTask(() => accountView.refreshChanges(), RENDER_INTERVAL_MS);
  repeatTask(() => totalsView.refreshChanges(), TOTALS_INTERVAL_MS);
  getElement("interval").onchange = () => {
    changeCandleSubscription("unsubscribe");
    changeCandleSubscription("subscribe");
  };
  // The canvas must follow changes of the layout and the color scheme.
  setInterval(renderChart, REFRESH_INTERVAL_MS);
}

async function signIn() {
  const form = getTypedElement("login", HTMLFormElement);
  for (;;) {
    const error = getToken()
      ? await fetchHealth().then(() => undefined, toApiError)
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

async function signOut() {
  const labels = listUnresolvedLabels();
  const warning = "These requests may have executed, and the console will stop tracking them:";
  if (labels.length > 0 && !(await confirmAction("Sign out", [warning, ...labels]))) return;
  // The reload waits for the gateway.
  sessionStorage.clear();
  getElement("console").hidden = true;
  // A request that completes before the unload would store the list of requests again.
  addEventListener("pagehide", () => sessionStorage.clear());
  location.reload();
}

const linkParameters = new URLSearchParams(location.hash.slice(1));
const linkToken = linkParameters.get("token");
if (linkToken) {
  saveToken(linkToken);
  saveClusterDirectory(linkParameters.get("cluster") ?? "");
  history.replaceState(null, "", location.pathname);
}
// A link that differs only in its fragment does not load the page.
addEventListener("hashchange", () => location.reload());
await signIn();
getElement("console").hidden = false;
getElement("receipt-lookup").onsubmit = (event) => {
  event.preventDefault();
  showReceipt(getTypedElement("receipt-id", HTMLInputElement).value.trim());
};
getElement("sign-out").onclick = signOut;
suppressRepeatedActivation();
restoreRequests();
repeatTask(refreshRequests, REFRESH_INTERVAL_MS);
repeatTask(refreshHealth, REFRESH_INTERVAL_MS);
loadMarkets();

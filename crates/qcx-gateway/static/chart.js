/** A candlestick chart with volume bars. Intervals without a trade are omitted. */

import { getTypedElement } from "./dom.js";
import { formatDecimal, formatRounded, formatTime } from "./format.js";

export const MAX_CANDLE_COUNT = 60;
const MIN_AXIS_WIDTH = 76;
const TIME_AXIS_HEIGHT = 26;
const VOLUME_HEIGHT = 48;
const PADDING = 18;
const GRID_INTERVAL_COUNT = 6;
const TIME_LABEL_WIDTH = 110;

/** @param {string} name */
function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

/** @param {Candle} candle */
function getCandleColor({ open, close }) {
  return getColor(Number(close) >= Number(open) ? "buy" : "sell");
}

/**
 * Returns evenly spaced round prices that enclose all candles.
 * @type {(candles: Candle[], tickSize: number) => number[]}
 */
function listGridPrices(candles, tickSize) {
  const low = Math.min(...candles.map((candle) => Number(candle.low)));
  const high = Math.max(...candles.map((candle) => Number(candle.high)));
  const minStep = Math.max((high - low) / GRID_INTERVAL_COUNT, tickSize);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  const first = Math.floor(low / step);
  const length = Math.floor(high / step) - first + 2;
  return Array.from({ length }, (_, index) => (first + index) * step);
}

/** @type {(candles: Candle[], tickSize: string, emptyText: string) => void} */
export function drawChart(candles, tickSize, emptyText) {
  const canvas = getTypedElement("chart", HTMLCanvasElement);
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  context.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(context, {
    font: "11px Inter, system-ui",
    textAlign: "center",
    textBaseline: "middle",
  });
  const axisWidth = Math.max(
    MIN_AXIS_WIDTH,
    ...candles.map(
      ({ high }) => context.measureText(formatDecimal(high, tickSize)).width + PADDING,
    ),
  );
  const width = canvas.clientWidth - axisWidth;
  const height = canvas.clientHeight - TIME_AXIS_HEIGHT;
  const useColor = (/** @type {string} */ fillStyle) => Object.assign(context, { fillStyle });
  const last = candles.at(-1);
  if (!last) {
    useColor(getColor("muted")).fillText(emptyText, canvas.clientWidth / 2, height / 2);
    return;
  }

  const gridPrices = listGridPrices(candles, Number(tickSize));
  const [low, high] = [gridPrices[0], gridPrices[gridPrices.length - 1]];
  const scale = (height - VOLUME_HEIGHT - 2 * PADDING) / (high - low);
  const toY = (/** @type {string | number} */ price) =>
    Math.round(PADDING + (high - Number(price)) * scale);
  const axisCenter = width + axisWidth / 2;
  for (const price of gridPrices) {
    useColor(getColor("raised")).fillRect(0, toY(price), width, 1);
    useColor(getColor("muted")).fillText(formatRounded(price, tickSize), axisCenter, toY(price));
  }

  const spacing = (width - PADDING) / MAX_CANDLE_COUNT;
  const radius = Math.floor(spacing * 0.35);
  const maxVolume = Math.max(...candles.map((candle) => Number(candle.volume)));
  candles.toReversed().forEach((candle, age) => {
    const x = Math.round(width - (age + 1) * spacing);
    const [top, bottom] = [toY(candle.open), toY(candle.close)].sort((left, right) => left - right);
    useColor(getCandleColor(candle)).fillRect(
      x,
      toY(candle.high),
      1,
      toY(candle.low) - toY(candle.high),
    );
    context.fillRect(x - radius, top, 2 * radius + 1, Math.max(1, bottom - top));
    context.globalAlpha = 0.3;
    context.fillRect(
      x - radius,
      height,
      2 * radius + 1,
      (-VOLUME_HEIGHT * Number(candle.volume)) / maxVolume,
    );
    context.globalAlpha = 1;
    if (age % Math.ceil(TIME_LABEL_WIDTH / spacing) === 0 && x > TIME_LABEL_WIDTH / 4) {
      useColor(getColor("muted")).fillText(
        formatTime(candle.time),
        x,
        height + TIME_AXIS_HEIGHT / 2,
      );
    }
  });

  useColor(getCandleColor(last)).fillRect(width + 3, toY(last.close) - 9, axisWidth - 6, 18);
  useColor(getColor("background")).fillText(
    formatDecimal(last.close, tickSize),
    axisCenter,
    toY(last.close),
  );
}

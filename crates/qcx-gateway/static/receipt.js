/** The receipt inspector. The gateway has verified each receipt; this page only displays it. */

import { fetchJson, fetchReports, fetchText, toApiError } from "./api.js";
import {
  createDefinitions,
  createElement,
  createSpan,
  getTypedElement,
  setContent,
} from "./dom.js";
import { describeDetail, describeOrder, formatDecimal, formatLabel } from "./format.js";

const CLUSTER_DIRECTORY_KEY = "qcx-cluster-directory";
const MAX_REPORT_COUNT = 200;

let downloadUrl = "";
let selectedId = "";

/** @param {string} directory The `--cluster` of the displayed command; empty for the default. */
export function saveClusterDirectory(directory) {
  sessionStorage.setItem(CLUSTER_DIRECTORY_KEY, directory);
}

export function clearReceipt() {
  selectedId = getTypedElement("receipt-id", HTMLInputElement).value = "";
  setContent("receipt");
}

/** @param {string} id */
export async function showReceipt(id) {
  selectedId = getTypedElement("receipt-id", HTMLInputElement).value = id;
  try {
    const [text, health] = await Promise.all([
      fetchText(`receipts/${encodeURIComponent(id)}`),
      fetchJson("health"),
    ]);
    if (id === selectedId)
      setContent("receipt", ...describeReceipt(JSON.parse(text), health), createDownload(id, text));
  } catch (error) {
    if (id === selectedId) setContent("receipt", createSpan("error", toApiError(error).message));
  }
}

/** @param {ReceiptRecord} record */
function describeRecord(record) {
  const outcome = record.executed?.outcome ?? record;
  if (typeof outcome === "string") return formatLabel(outcome);
  const [[kind, details]] = Object.entries(outcome);
  return formatLabel(kind === "rejected" ? `rejected (${details})` : kind);
}

/** @param {OrderReport} report */
function describeReport({ kind, order, fill }) {
  if (!order) return [];
  const quantity = kind === "triggered" ? order.open_quantity : order.quantity;
  const terms = describeOrder({ ...order, quantity, ...fill }).join(" ");
  const state = ["accepted", "fill", "rejected"].includes(kind)
    ? ""
    : ` (${order.filled_quantity} traded, ${order.open_quantity} open)`;
  const line = `${formatLabel(kind)}: ${terms}${state}`;
  const detail = describeDetail(kind, order, fill);
  return [detail ? `${line}. ${detail}` : line];
}

/**
 * A receipt has pair IDs, ticks and lots; the gateway's reports of it have names and decimals.
 * @param {Receipt["update"]} update
 */
function createReportList({ shard, feed_index }) {
  const list = createElement("div", "reports", "Loading the order details…");
  fetchReports(shard, feed_index).then(
    (reports) => {
      const lines = reports.flatMap(describeReport);
      const omittedCount = lines.splice(MAX_REPORT_COUNT).length;
      if (omittedCount > 0) lines.push(`The download has ${omittedCount} more.`);
      list.replaceChildren(...lines.map((line) => createElement("p", "", line)));
    },
    (error) => list.replaceChildren(`Order details are unavailable: ${toApiError(error).message}.`),
  );
  return list;
}

/** @type {(receipt: Receipt, health: Health) => HTMLElement[]} */
function describeReceipt({ update, certificate: { header, signatures } }, { epoch, operators }) {
  const signers = operators.map(({ name }, seat) => {
    const signature = signatures.find(({ operator }) => operator === seat)?.signature;
    return createElement(
      "div",
      signature ? "signer signed" : "signer",
      // A seat may have had another operator in an earlier epoch.
      createElement("strong", "", header.epoch === epoch ? name : `Seat ${seat}`),
      signature ? createSpan("healthy", "✓ Signed") : createSpan("", "Not required"),
      createElement("code", "", signature ?? ""),
    );
  });
  const records = update.records
    .filter((record) => !("tagged" in record || "bot" in record))
    .map(describeRecord);
  const definitions = createDefinitions({
    Block: `${formatDecimal(`${header.height}`)} of group ${header.group}, epoch ${header.epoch}`,
    ...(update.time && { "Execution time": new Date(update.time / 1e6).toISOString() }),
    "Header time": new Date(header.time / 1e6).toISOString(),
    Records: `${records.length} in shard ${update.shard}: ${[...new Set(records)].join(", ")}`,
    "Outcomes root": createElement("code", "", header.outcomes_root),
    "State root": createElement("code", "", header.state_root),
  });
  const summary = `Final: signed by ${signatures.length} of ${operators.length} operators`;
  return [
    createElement(
      "p",
      "muted",
      createElement("strong", "healthy", summary),
      " · verified by the gateway",
    ),
    createReportList(update),
    createElement("div", "signers", ...signers),
    createElement("dl", "", ...definitions),
  ];
}

/**
 * The file is the unparsed text, because `JSON.parse` rounds 64-bit integers.
 * @type {(id: string, text: string) => HTMLElement}
 */
function createDownload(id, text) {
  URL.revokeObjectURL(downloadUrl);
  downloadUrl = URL.createObjectURL(new Blob([text], { type: "application/json" }));
  const download = `receipt-${id}.json`;
  const link = Object.assign(createElement("a", "", "Download"), { href: downloadUrl, download });
  const directory = sessionStorage.getItem(CLUSTER_DIRECTORY_KEY) || "qcx-local";
  const quotedDirectory = `'${directory.replace(/\p{Cc}/gu, "").replaceAll("'", "'\\''")}'`;
  return createElement(
    "p",
    "muted",
    link,
    " and check it offline: ",
    createElement("code", "command", `qcx verify ${download} --cluster ${quotedDirectory}`),
    " (the directory of your genesis.toml)",
  );
}

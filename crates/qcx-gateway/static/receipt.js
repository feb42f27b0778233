/** The receipt inspector. The gateway has verified each receipt; this page only displays it. */

import { fetchJson, fetchText, toApiError } from "./api.js";
import {
  createDefinitions,
  createElement,
  createSpan,
  getTypedElement,
  setContent,
} from "./dom.js";
import { formatDecimal, formatLabel } from "./format.js";

let downloadUrl = "";
let selectedId = "";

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
  const records = update.records.filter((record) => !("tagged" in record)).map(describeRecord);
  const definitions = createDefinitions({
    Block: `${formatDecimal(`${header.height}`)} of group ${header.group}, epoch ${header.epoch}`,
    "Consensus time": new Date(header.time / 1e6).toISOString(),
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
  return createElement(
    "p",
    "muted",
    link,
    " and check it offline: ",
    createElement("code", "", `qcx verify ${download}`),
  );
}

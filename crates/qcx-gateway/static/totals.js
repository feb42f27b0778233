/** Each asset's funds over all shards. */

import { fetchJson, toApiError } from "./api.js";
import { createRow, getElement, setContent } from "./dom.js";
import { formatDecimal } from "./format.js";

/** A read that waits for a stalled shard occupies one of the browser's few connections. */
const READ_TIMEOUT_MS = 5000;

/** It reads apart from `AccountView`, which must not depend on the other pairs' shards. */
export class TotalsView {
  /** @type {Map<string, Total> | undefined} By asset, while all shards answer. */
  totals;
  #isDirty = true;
  #areShardsAvailable = true;

  invalidateData() {
    this.#isDirty = true;
  }

  /** @param {number[]} shards */
  setUnavailableShards(shards) {
    this.#areShardsAvailable = shards.length === 0;
    if (!this.#areShardsAvailable) this.#showFailure(`shard ${shards[0]} does not answer`);
  }

  /** @param {string} cause */
  #showFailure(cause) {
    this.#isDirty = true;
    this.totals = undefined;
    getElement("totals").dataset.empty = `Totals are unavailable: ${cause}.`;
    setContent("totals");
  }

  async refreshChanges() {
    if (!this.#isDirty || !this.#areShardsAvailable) return;
    this.#isDirty = false;
    try {
      const signal = AbortSignal.timeout(READ_TIMEOUT_MS);
      /** @type {{totals: Total[]}} */
      const { totals } = await fetchJson("balances", "GET", undefined, signal);
      if (!this.#areShardsAvailable) return;
      this.totals = new Map(totals.map((total) => [total.asset, total]));
      const rows = totals.map(({ asset, total, in_transit }) =>
        createRow(asset, formatDecimal(total), formatDecimal(in_transit)),
      );
      getElement("totals").dataset.empty = "No funds.";
      setContent("totals", ...rows);
    } catch (error) {
      // An outage that began during the read is the better explanation.
      if (this.#areShardsAvailable) this.#showFailure(toApiError(error).message);
    }
  }
}

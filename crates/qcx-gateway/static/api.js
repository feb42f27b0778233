/** The gateway's REST and WebSocket interfaces. */

const TOKEN_KEY = "qcx-token";
export const RETRY_DELAY_MS = 1000;
/** Exceeds the 14 s in which a gateway with the default `request_timeout_ms` answers. */
const REQUEST_TIMEOUT_MS = 15_000;
const PROBE_INTERVAL_MS = 4000;
const PROBE_ID = "probe";

/** The gateway's clock minus the browser's, which may be set wrongly. */
let clockOffsetMs = 0;

export class ApiError extends Error {
  /** @param {{code: string, message: string, reason?: string, receipt_id?: string}} body */
  constructor({ code, message, reason, receipt_id }) {
    super(message);
    this.code = code;
    this.reason = reason;
    this.receiptId = receipt_id;
  }
}

/**
 * A request without a well-formed answer may have executed.
 * @param {unknown} error
 */
export function toApiError(error) {
  if (error instanceof ApiError) return error;
  return new ApiError({ code: "unknown", message: `the gateway did not answer (${error})` });
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @type {(path: string, method?: string, body?: object, signal?: AbortSignal) => Promise<string>} */
export async function fetchText(path, method, body, signal) {
  signal ??= AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const headers = { Authorization: `Bearer ${getToken()}` };
  const response = await fetch(`v1/${path}`, {
    method,
    headers,
    signal,
    body: JSON.stringify(body),
  });
  if (!response.ok) throw new ApiError((await response.json()).error);
  return response.text();
}

/** @param {Parameters<typeof fetchText>} request */
export async function fetchJson(...request) {
  return JSON.parse(await fetchText(...request));
}

/** @type {(signal?: AbortSignal) => Promise<Health>} */
export async function fetchHealth(signal) {
  const health = await fetchJson("health", "GET", undefined, signal);
  clockOffsetMs = Date.parse(health.time) - Date.now();
  return health;
}

/** Returns Unix milliseconds. */
export function estimateGatewayTime() {
  return Date.now() + clockOffsetMs;
}

/**
 * Runs `task` forever, with a pause between two runs.
 * @type {(task: () => Promise<void>, delayMs: number) => void}
 */
export function repeatTask(task, delayMs) {
  task().finally(() => setTimeout(repeatTask, delayMs, task, delayMs));
}

function openSocket() {
  return new WebSocket(new URL("v1/ws", location.href).href.replace(/^http/, "ws"));
}

/**
 * Reads account updates. It uses its own connection, because a connection has only one account
 * subscription.
 * @param {Record<string, number>} after By shard, the feed index before the first update.
 * @param {Record<string, number>} ends By shard, the feed index of the last update.
 * @returns {Promise<AccountUpdate[]>}
 */
export function fetchUpdates(after, ends, skipsPruned = false) {
  const socket = openSocket();
  /** @type {(id: number, method: string, params: object) => void} */
  const sendCall = (id, method, params) => socket.send(JSON.stringify({ id, method, params }));
  /** @type {AccountUpdate[]} */
  const updates = [];
  const positions = { ...after };
  return new Promise((resolve, reject) => {
    setTimeout(reject, REQUEST_TIMEOUT_MS, new Error("timeout"));
    socket.onopen = () => sendCall(1, "authenticate", { token: getToken() });
    socket.onclose = () => reject(new Error("the connection closed"));
    socket.onmessage = ({ data }) => {
      const message = JSON.parse(data);
      if (message.type === "error") reject(new ApiError(message.error));
      else if (message.id === 1)
        sendCall(2, "subscribe", { channel: "account", after, skip_pruned: skipsPruned });
      else if (message.id === 2) Object.assign(positions, message.result.after);
      else if (message.feed_index <= ends[message.shard]) {
        positions[message.shard] = message.feed_index;
        updates.push(message);
      }
      if (Object.keys(ends).every((shard) => positions[shard] >= ends[shard])) resolve(updates);
    };
  }).finally(() => socket.close());
}

/** @type {(shard: number, feedIndex: number) => Promise<OrderReport[]>} */
export async function fetchReports(shard, feedIndex) {
  const [update] = await fetchUpdates({ [shard]: feedIndex - 1 }, { [shard]: feedIndex }, true);
  if (!update)
    throw new ApiError({ code: "expired", message: "the gateway has pruned the update" });
  return update.reports;
}

/** A WebSocket that authenticates and reconnects. A failed call or a silence also reconnects it. */
export class Stream {
  /** @type {WebSocket | undefined} */
  #socket;
  /** @type {Map<number, (result: unknown) => void>} */
  #calls = new Map();
  #lastId = 0;

  /** @param {{onOpen(): void, onClose(): void, onMessage(message: StreamMessage): void}} listener */
  openConnection(listener) {
    const socket = openSocket();
    this.#socket = socket;
    socket.onopen = () =>
      this.callMethod("authenticate", { token: getToken() }).then(listener.onOpen);
    let hasReceived = true;
    // A page cannot send or see WebSocket pings, so the probe is a call without a method.
    const probeTimer = setInterval(() => {
      if (!hasReceived) return replaceConnection();
      hasReceived = false;
      if (socket.readyState === WebSocket.OPEN) socket.send(JSON.stringify({ id: PROBE_ID }));
    }, PROBE_INTERVAL_MS);
    // `onclose` would wait for the gateway's part of the closing handshake.
    const replaceConnection = () => {
      clearInterval(probeTimer);
      socket.onclose = socket.onmessage = null;
      socket.close();
      this.#calls.clear();
      listener.onClose();
      setTimeout(() => this.openConnection(listener), RETRY_DELAY_MS);
    };
    socket.onclose = replaceConnection;
    socket.onmessage = ({ data }) => {
      const message = JSON.parse(data);
      hasReceived = true;
      // `not_executed` answers a subscription that a later call has superseded.
      if (message.id === PROBE_ID || message.error?.code === "not_executed") return;
      if (message.type === "error") replaceConnection();
      else if (message.type === "result") this.#calls.get(message.id)?.(message.result);
      else listener.onMessage(message);
      this.#calls.delete(message.id);
    };
  }

  /**
   * The promise stays pending if the connection closes; `onOpen` then starts over.
   * @param {string} method
   * @param {object} params
   * @returns {Promise<any>}
   */
  callMethod(method, params) {
    return new Promise((resolve) => {
      if (this.#socket?.readyState !== WebSocket.OPEN) return;
      this.#calls.set(++this.#lastId, resolve);
      this.#socket.send(JSON.stringify({ id: this.#lastId, method, params }));
    });
  }
}

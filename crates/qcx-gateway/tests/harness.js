/** Real `qcx` processes in a temporary directory, and clients of the gateway. */

import Ajv from "ajv/dist/2020.js";
import assert from "node:assert/strict";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import dgram from "node:dgram";
import { once } from "node:events";
import fs from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";

export const TIMEOUT_MS = 60_000;
const TARGET_DIRECTORY = process.env.CARGO_TARGET_DIR ?? `${import.meta.dirname}/../../../target`;
export const EXECUTABLE = path.resolve(
  process.env.QCX_EXECUTABLE ?? `${TARGET_DIRECTORY}/debug/qcx`,
);
export const FREE_PORTS = "--listen 127.0.0.1:0 --fix-listen 127.0.0.1:0";
export const [SELLER, BUYER] = [1, 2];

const openapi = JSON.parse(fs.readFileSync(`${import.meta.dirname}/../static/openapi.json`));
const validator = new Ajv({ strict: false, validateFormats: false }).addSchema(openapi, "api");

/** Returns the first truthy result of `getValue`. */
export async function waitUntil(getValue, describeState = () => `${getValue}`) {
  for (const deadline = Date.now() + TIMEOUT_MS; Date.now() < deadline; await sleep(5)) {
    const value = await getValue();
    if (value) return value;
  }
  assert.fail(`timeout: ${describeState()}`);
}

/** Whether no thread of the process can run. */
function isStopped(pid) {
  try {
    const readStat = (thread) => fs.readFileSync(`/proc/${pid}/task/${thread}/stat`, "utf8");
    return fs.readdirSync(`/proc/${pid}/task`).every((thread) => /\) T /.test(readStat(thread)));
  } catch (error) {
    // A thread has exited since it was listed.
    if (["ENOENT", "ESRCH"].includes(error.code)) return false;
    throw error;
  }
}

function selectMembers(actual, expected) {
  if (!(actual instanceof Object && expected instanceof Object)) return actual;
  if (Array.isArray(actual))
    return actual.map((item, index) => selectMembers(item, expected[index]));
  return Object.fromEntries(
    Object.keys(expected).map((key) => [key, selectMembers(actual[key], expected[key])]),
  );
}

/** Asserts equality, except that objects in `actual` may have additional members. */
export function assertIncludes(actual, expected) {
  assert.deepEqual(selectMembers(actual, expected), expected, JSON.stringify({ actual, expected }));
}

export function createOrder(client_order_id, side, price, quantity, options = {}) {
  return { client_order_id, pair: "BTC-USD", side, price, quantity, ...options };
}

/** Encodes a message from `account`. `fields` are separated by `|`. */
export function encodeFixMessage(type, fields, account = SELLER) {
  const time = new Date().toISOString().replaceAll("-", "").replace("T", "-").replace("Z", "");
  const body = `35=${type}|49=account-${account}|56=QCX|52=${time}|${fields}|`;
  const text = `8=FIX.4.4|9=${body.length}|${body}`.replaceAll("|", "\x01");
  const checksum = Buffer.from(text).reduce((sum, byte) => sum + byte) % 256;
  return `${text}10=${`${checksum}`.padStart(3, "0")}\x01`;
}

export class ChildProcess {
  lines = [];

  constructor(executable, args, cwd) {
    this.child = spawn(executable, args, { cwd, stdio: ["pipe", "pipe", "inherit"] });
    this.exit = once(this.child, "exit");
    createInterface(this.child.stdout).on("line", (line) => this.lines.push(line));
  }

  async readReport() {
    await waitUntil(() => this.lines.length > 0 || this.child.exitCode !== null);
    return JSON.parse(this.lines[0]);
  }

  sendSignal(signal) {
    this.child.kill(signal);
    return this.exit;
  }
}

/** A cluster in which `SELLER` has BTC and `BUYER` has USD, and a gateway for both. */
export class Venue {
  directory = fs.mkdtempSync(path.join(tmpdir(), "qcx-gateway-"));
  #portLocks = [];

  /** Returns a venue without a cluster, whose processes and files end with the test. */
  static create(context) {
    const venue = new Venue();
    context.after(async () => {
      await venue.gateway?.sendSignal("SIGKILL");
      venue.runCommand("cluster down");
      venue.#portLocks.forEach((socket) => socket.close());
      fs.rmSync(venue.directory, { recursive: true, maxRetries: 3 });
    });
    return venue;
  }

  /** `markets` is the text of a markets.csv file that replaces the default pairs. */
  static async start(context, editConfig = (text) => text, markets = undefined, options = "") {
    const venue = Venue.create(context);
    if (markets) fs.writeFileSync(path.join(venue.directory, "markets.csv"), markets);
    const marketsOption = markets ? " --markets markets.csv" : "";
    venue.runCommand(`cluster up${marketsOption} ${options}`.trim());
    venue.runCommand(`deposit 100 BTC -a ${SELLER}`);
    venue.runCommand(`deposit 1000000 USD --pair BTC-USD -a ${BUYER}`);
    venue.runCommand(`gateway init -a ${SELLER} -a ${BUYER} ${FREE_PORTS}`);
    const configPath = venue.getPath("gateway/gateway.toml");
    const config = fs.readFileSync(configPath, "utf8").replace("= 10000", `= ${TIMEOUT_MS}`);
    fs.writeFileSync(configPath, editConfig(config));
    await venue.startGateway();
    return venue;
  }

  getPath(name) {
    return path.join(this.directory, "qcx-local", name);
  }

  getToken(account) {
    return fs.readFileSync(this.getPath(`gateway/account-${account}.token`), "utf8").trim();
  }

  runCommand(command) {
    const args = `${command} -C qcx-local --json --timeout ${TIMEOUT_MS}ms`.split(" ");
    const output = execFileSync(EXECUTABLE, args, { cwd: this.directory, encoding: "utf8" });
    if (command.startsWith("cluster up") && this.#portLocks.length === 0) this.#lockPorts();
    return JSON.parse(output);
  }

  /**
   * A new cluster avoids each port whose UDP socket is bound. Without these sockets, a concurrent
   * test could take the port of a node that this test has stopped.
   */
  #lockPorts() {
    const manifest = fs.readFileSync(this.getPath("cluster.toml"), "utf8");
    // This lookup makes `bind` synchronous, as the commands that follow it are.
    const lookup = (address, family, callback) => callback(null, address, family);
    for (const [, port] of manifest.matchAll(/"127\.0\.0\.1:(\d+)"/g)) {
      // A bind fails only while another launcher probes that port, which it finds in use.
      const socket = dgram.createSocket({ type: "udp4", lookup }).on("error", () => {});
      this.#portLocks.push(socket.bind(Number(port), "127.0.0.1").unref());
    }
  }

  /** `wrapper` is a command that executes the gateway. */
  async startGateway(...wrapper) {
    const [executable, ...args] = [...wrapper, EXECUTABLE, "gateway", "-C", "qcx-local", "--json"];
    this.gateway = new ChildProcess(executable, args, this.directory);
    this.addresses = await this.gateway.readReport();
  }

  /** Starts another gateway with an empty disk, and returns a view of the venue that uses it. */
  async addGateway(context, editConfig = (text) => text) {
    const other = new Venue();
    context.after(async () => {
      await other.gateway?.sendSignal("SIGKILL");
      fs.rmSync(other.directory, { recursive: true });
    });
    const filter = (source) => !["data", "nodes"].includes(path.basename(source));
    fs.cpSync(this.getPath(""), other.getPath(""), { recursive: true, filter });
    const configPath = other.getPath("gateway/gateway.toml");
    fs.writeFileSync(configPath, editConfig(fs.readFileSync(configPath, "utf8")));
    await other.startGateway();
    return other;
  }

  #readNodePid(index) {
    return parseInt(fs.readFileSync(this.getPath(`nodes/node-${index}/node.pid`)));
  }

  signalNode(index, signal) {
    process.kill(this.#readNodePid(index), signal);
  }

  /** Returns once the nodes have stopped. Their threads run on until one of them takes the signal. */
  async pauseNodes(...indexes) {
    indexes.forEach((index) => this.signalNode(index, "SIGSTOP"));
    await waitUntil(() => indexes.every((index) => isStopped(this.#readNodePid(index))));
  }

  async pauseGateway() {
    this.gateway.child.kill("SIGSTOP");
    await waitUntil(() => isStopped(this.gateway.child.pid));
  }

  /** Returns once the nodes have exited. */
  async killNodes(...indexes) {
    indexes.forEach((index) => this.signalNode(index, "SIGKILL"));
    for (const index of indexes) {
      const args = ["--nonblock", this.getPath(`nodes/node-${index}/node.pid`), "true"];
      await waitUntil(() => spawnSync("flock", args).status === 0);
    }
  }

  fetchResponse(account, method, target, body) {
    return fetch(`http://${this.addresses.http_address}/v1/${target}`, {
      method,
      headers: account ? { Authorization: `Bearer ${this.getToken(account)}` } : {},
      body: typeof body === "string" ? body : JSON.stringify(body),
    });
  }

  /** Returns the body with `httpStatus`, after validating it against the OpenAPI document. */
  async sendRequest(account, method, target, body) {
    const response = await this.fetchResponse(account, method, target, body);
    const result = await response.json();
    const matchesTarget = (route) =>
      RegExp(`^${route.replace(/{\w+}/, "[^/]+")}(\\?|$)`).test(`/v1/${target}`);
    let pointer = "#/components/responses/Error";
    if (response.ok) {
      const [route, operation] = [
        Object.keys(openapi.paths).find(matchesTarget),
        method.toLowerCase(),
      ];
      pointer = openapi.paths[route][operation].responses[200].$ref;
      pointer ??= `#/paths/${encodeURI(route.replaceAll("/", "~1"))}/${operation}/responses/200`;
    }
    assert(
      validator.validate(`api${pointer}/content/application~1json/schema`, result),
      validator.errorsText(),
    );
    return { httpStatus: response.status, ...result };
  }

  placeOrder(clientOrderId, side, ...terms) {
    return this.sendRequest(
      side === "buy" ? BUYER : SELLER,
      "POST",
      "orders",
      createOrder(clientOrderId, side, ...terms),
    );
  }

  /** Returns once a whole pass of the pruner has found all earlier records past their retention. */
  async waitUntilPruned() {
    for (const id of [randomUUID(), randomUUID()]) {
      await this.placeOrder(id, "sell", "1000000", "1", { time_in_force: "ioc" });
      const readOrder = () => this.sendRequest(SELLER, "GET", `orders/client:${id}`);
      await waitUntil(async () => (await readOrder()).httpStatus === 410);
    }
  }

  /** Checks the receipt with `qcx verify`, and returns it. */
  async verifyReceipt(account, id) {
    const text = await (await this.fetchResponse(account, "GET", `receipts/${id}`)).text();
    fs.writeFileSync(path.join(this.directory, "receipt.json"), text);
    this.runCommand("verify receipt.json");
    return JSON.parse(text);
  }

  async openStream(account) {
    const headers = account ? { Authorization: `Bearer ${this.getToken(account)}` } : {};
    const stream = new StreamClient(
      new WebSocket(`ws://${this.addresses.http_address}/v1/ws`, { headers }),
    );
    await once(stream.socket, "open");
    return stream;
  }
}

class StreamClient {
  messages = [];
  #lastId = 0;

  constructor(socket) {
    this.socket = socket;
    socket.on("message", (data) => this.messages.push(JSON.parse(data)));
    socket.on("error", (error) => this.messages.push({ error }));
  }

  sendCall(method, params, order) {
    this.socket.send(JSON.stringify({ id: ++this.#lastId, method, params, order }));
    return this.#lastId;
  }

  callMethod(...call) {
    const id = this.sendCall(...call);
    return waitUntil(() => this.messages.find((message) => message.id === id));
  }

  listMessages(channel) {
    return this.messages.filter((message) => message.channel === channel);
  }
}

/** A gateway whose connections to the nodes a test can stall or close. */

import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { waitUntil } from "./harness.js";

class NodeProxy {
  /** The number of bytes that the nodes have sent. */
  replyByteCount = 0;
  /** Maps a node's port to another one, for later connections. */
  redirects = new Map();
  #state = "open";
  /** Whether each socket leads to a node. */
  #sockets = new Map();

  /** Returns the port that forwards to `targetPort`. */
  async forwardPort(context, targetPort) {
    const server = net.createServer({ noDelay: true }, (client) => {
      const port = this.redirects.get(targetPort) ?? targetPort;
      const node = net.connect({ port, host: "127.0.0.1", noDelay: true });
      this.#copyBytes(client, node, false);
      this.#copyBytes(node, client, true);
      this.setState(this.#state);
    });
    context.after(() => server.close());
    await once(server.listen(0, "127.0.0.1"), "listening");
    return server.address().port;
  }

  #copyBytes(source, destination, isFromNode) {
    this.#sockets.set(source, isFromNode);
    source.on("data", (data) => destination.write(data));
    if (isFromNode) source.on("data", (data) => (this.replyByteCount += data.length));
    source.on("error", () => source.destroy());
    source.on("close", () => {
      this.#sockets.delete(source);
      destination.destroy();
    });
  }

  /** Stalls each direction in turn, so that `isDone` is evaluated twice in every round trip. */
  alternateUntil(isDone) {
    return waitUntil(async () => {
      this.setState(this.#state === "replies-stalled" ? "requests-stalled" : "replies-stalled");
      await sleep(200);
      return isDone();
    });
  }

  /** `state` is "open", "stalled", "requests-stalled", "replies-stalled" or "closed". */
  setState(state) {
    this.#state = state;
    for (const [socket, isFromNode] of this.#sockets) {
      const oneWayStall = isFromNode ? "replies-stalled" : "requests-stalled";
      if (state === "closed") socket.destroy();
      else if (state === "stalled" || state === oneWayStall) socket.pause();
      else socket.resume();
    }
  }
}

/** Like `Venue.addGateway`. The result also has a `proxy`, for all nodes or for `nodeIndexes`. */
export async function addProxiedGateway(context, venue, editConfig, nodeIndexes = undefined) {
  const configs = nodeIndexes?.map((index) =>
    fs.readFileSync(venue.getPath(`nodes/node-${index}/node.toml`), "utf8"),
  );
  const other = await venue.addGateway(context, editConfig);
  await other.gateway.sendSignal("SIGKILL");
  other.proxy = new NodeProxy();
  let topology = fs.readFileSync(other.getPath("topology.toml"), "utf8");
  for (const [line, port] of topology.matchAll(/client_address = "127.0.0.1:(\d+)"/g)) {
    if (configs && !configs.some((config) => config.includes(`:${port}"`))) continue;
    const proxyPort = await other.proxy.forwardPort(context, port);
    topology = topology.replace(line, line.replace(port, proxyPort));
  }
  fs.writeFileSync(other.getPath("topology.toml"), topology);
  await other.startGateway();
  return other;
}

export function waitForAnswers(stream, ids) {
  return waitUntil(() => {
    const answers = new Map(stream.messages.map((message) => [message.id, message]));
    return ids.every((id) => answers.has(id)) && ids.map((id) => answers.get(id));
  });
}

/** Returns once the gateway has queued the stream's earlier calls. */
export function waitUntilQueued(stream) {
  return stream.callMethod("subscribe", { channel: "status" });
}

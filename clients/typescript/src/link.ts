// The connections to the node that is in use, and one exchange on them.

import { randomInt } from "node:crypto";
import http from "node:http";
import https from "node:https";
import type { Socket } from "node:net";
import type { SecureContextOptions } from "node:tls";

import { newLookup } from "./names.js";

/** A node answers within this many milliseconds, also in a failover. Each byte that moves starts it again. */
const silence = 10_000;
/** Buffers on the way hide a request's progress. So once a large one has timed out, the next get the time to go at this many bytes a millisecond. */
const slowest = 2;
const piece = 8 << 10;
const maxAnswerBytes = 16 << 20;

export class Link {
  /** Counts the nodes that were left. */
  visit: number;
  readonly #nodes: URL[];
  readonly #secure: boolean;
  readonly #tls?: SecureContextOptions;
  readonly #lookup = newLookup();
  #agent: http.Agent;
  #slow = false;
  // The cluster that requests are meant for, and the one that each address has last named.
  #cluster = "";
  readonly #named: string[] = [];

  constructor(nodes: readonly string[], tls?: SecureContextOptions) {
    if (nodes.length === 0 || nodes.some((node) => !/^https?:\/\//.test(node))) {
      throw new TypeError("nodes must be URLs, such as https://10.0.0.1:7400");
    }
    this.#nodes = nodes.map((node) => new URL(node));
    if (this.#nodes.some((node) => /[^/]/.test(node.pathname) || node.search || node.username || node.password)) {
      throw new TypeError("a node's URL has only a host and a port: a path, a query or a user would not be sent");
    }
    this.#secure = Boolean(tls) || this.#nodes.some((node) => node.protocol === "https:");
    if (this.#secure && this.#nodes.some((node) => node.protocol !== "https:")) {
      throw new TypeError("with TLS, every node's URL must begin with https://");
    }
    this.#tls = { ...tls };
    this.#agent = this.#newAgent();
    this.visit = randomInt(nodes.length);
  }

  /** Sends a request, which the node may hold for `wait` milliseconds, and reads its answer. */
  async exchange(path: string, token: string, data: Buffer | undefined, signal: AbortSignal, wait: number) {
    const headers = {
      ...(data && { "Content-Type": "application/json", "Content-Length": data.length }),
      ...(token && { Authorization: `Bearer ${token}` }),
      ...(this.#cluster && { "Waybill-Cluster": this.#cluster }),
    };
    const url = new URL(path, this.#nodes[this.visit % this.#nodes.length]);
    const request = (this.#secure ? https : http).request(url, { agent: this.#agent, headers, signal, method: data ? "POST" : "GET" });
    const [size, began] = [data?.length ?? 0, performance.now()];
    const patience = silence + (this.#slow ? size / slowest : 0);

    let timer: NodeJS.Timeout | undefined;
    let sending = true;
    const allow = (milliseconds: number) => {
      clearTimeout(timer);
      timer = setTimeout(() => {
        this.#slow ||= size > piece;
        reset(request.socket);
        request.destroy(new Error("the node did not answer"));
      }, milliseconds);
    };
    const sendFrom = (at: number) => {
      if (!sending) {
        return;
      }
      allow(at > 0 || !data ? patience + wait : silence);
      if (at < size) {
        request.write(data!.subarray(at, at + piece), () => sendFrom(at + piece));
      } else {
        request.end();
      }
    };
    try {
      const head = await new Promise<http.IncomingMessage>((resolve, reject) => {
        request.on("response", resolve).on("error", reject);
        sendFrom(0);
      });
      sending = false;
      allow(silence);
      const pieces: Buffer[] = [];
      let received = 0;
      for await (const more of head) {
        allow(silence);
        pieces.push(more);
        if ((received += more.length) > maxAnswerBytes) {
          throw new Error("the answer is too large to be a node's");
        }
      }
      if (size > piece) {
        this.#slow = performance.now() - began > silence / 2;
      }
      return { head, body: Buffer.concat(pieces).toString() };
    } finally {
      sending = false;
      clearTimeout(timer);
      if (!request.writableEnded) {
        request.destroy();
      }
    }
  }

  /** An address may be given to another cluster. That becomes ours only if it has most of them, as after a restore. */
  hear(visit: number, cluster: string): void {
    if (/^[!-~]+$/.test(cluster)) {
      this.#named[visit % this.#nodes.length] = cluster;
      if (!this.#cluster || 2 * this.#named.filter((named) => named === cluster).length > this.#nodes.length) {
        this.#cluster = cluster;
      }
    }
  }

  /** Goes on to the next address. The connections go too, as behind a balancer only a new one leads elsewhere. */
  leave(visit: number): void {
    if (visit === this.visit) { // Else another call has left it already.
      this.visit++;
      this.#agent.maxFreeSockets = 0;
      Object.values(this.#agent.freeSockets).flat().forEach((socket) => socket?.destroy());
      this.#agent = this.#newAgent();
    }
  }

  close(): void {
    this.#agent.destroy();
  }

  #newAgent(): http.Agent {
    const pooling = { keepAlive: true, maxFreeSockets: 4, autoSelectFamily: true, lookup: this.#lookup };
    return this.#secure ? new https.Agent({ ...pooling, ...this.#tls }) : new http.Agent(pooling);
  }
}

/** What was given up must not go on filling a slow link. Node can reset only a plain connection. */
function reset(socket: Socket | null): void {
  if (socket && !socket.connecting && !("encrypted" in socket)) {
    socket.resetAndDestroy();
  }
}

// Sends one request until some node answers it, by the rules of docs/clients/retries.md.

import { randomInt } from "node:crypto";
import http from "node:http";
import https from "node:https";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import type { SecureContextOptions } from "node:tls";

import { ClusterClock, uptime } from "./clock.js";
import { Unavailable } from "./errors.js";
import type { Body } from "./outcomes.js";

/** A node answers within this many milliseconds, also in a failover. */
const answerTimeout = 10_000;
const firstBackoff = 250;
const maxBackoff = 1000;
const tryElsewhere = ["NO_OWNER", "NOT_SERVING", "UNREACHABLE"];

export interface TransportOptions {
  /** URLs, such as https://10.0.0.1:7400. */
  nodes: readonly string[];
  /** Such as `{ ca: readFileSync("ca.pem") }`. */
  tls?: SecureContextOptions;
  token?: string;
  /** Asked for another token when a node refuses the present one. */
  renewToken?: () => string | Promise<string>;
}

export interface Response {
  status: number;
  body: Body;
}

export class Transport {
  readonly clock = new ClusterClock();
  readonly #closing = new AbortController();
  readonly #nodes: { url: URL; agent: http.Agent }[];
  readonly #renewToken: TransportOptions["renewToken"];
  #token: string | undefined;
  #at: number;

  constructor({ nodes, tls, token, renewToken }: TransportOptions) {
    if (nodes.length === 0 || nodes.some((node) => !/^https?:\/\//.test(node))) {
      throw new TypeError("nodes must be URLs, such as https://10.0.0.1:7400");
    }
    const pooling = { keepAlive: true, maxFreeSockets: 4 };
    this.#nodes = nodes.map((node) => ({
      url: new URL(node),
      agent: node.startsWith("https") ? new https.Agent({ ...pooling, ...tls }) : new http.Agent(pooling),
    }));
    this.#at = randomInt(nodes.length);
    this.#token = token;
    this.#renewToken = renewToken;
  }

  /** Returns a response that no retry would change. The node may hold the request for `wait` milliseconds. */
  async call(path: string, body: Body | undefined, signal: AbortSignal, wait = 0): Promise<Response> {
    const data = body && JSON.stringify(body);
    let [backoff, moved, renewed] = [firstBackoff, false, false];
    let last: Body = { cause: "TIMED_OUT", reason: "the call was aborted, or the client is closed" };
    while (!signal.aborted && !this.#closing.signal.aborted) {
      const [at, sent] = [this.#at, uptime()];
      const response = await this.#attempt(at, path, data, signal, answerTimeout + wait);
      last = response.body;
      this.clock.hear(BigInt(last.now ?? 0), sent);

      if (last.cause === "UNAUTHENTICATED" && this.#renewToken && !renewed) {
        await this.#renew(this.#renewToken);
        renewed = true;
        continue;
      }
      if (last.cause === "UNAUTHENTICATED" || last.cause === "FORBIDDEN") {
        break; // That says nothing of earlier copies.
      }
      if (last.outcome !== "UNKNOWN" || last.cause === "STILL_OPEN") {
        return response;
      }

      renewed = false;
      if (tryElsewhere.includes(last.cause)) {
        this.#at = (at + 1) % this.#nodes.length;
        if (!moved) {
          moved = true;
          continue;
        }
      }
      // A request that a node kept for long has waited enough.
      const pause = sent + backoff * (0.75 + Math.random() / 2) - uptime();
      await sleep(Math.max(pause, 0), undefined, { signal }).catch(() => {});
      backoff = Math.min(2 * backoff, maxBackoff);
    }
    throw new Unavailable(last.cause ?? "", last.reason ?? "");
  }

  close(): void {
    this.#closing.abort();
    this.#nodes.forEach((node) => node.agent.destroy());
  }

  async #renew(renewToken: () => string | Promise<string>): Promise<void> {
    try {
      this.#token = await renewToken();
    } catch (error) {
      throw new Unavailable("UNAUTHENTICATED", `the token could not be renewed: ${error}`);
    }
  }

  async #attempt(at: number, path: string, data: string | undefined, signal: AbortSignal, timeout: number): Promise<Response> {
    const { url, agent } = this.#nodes[at];
    const headers = { "Content-Type": "application/json", ...(this.#token && { Authorization: `Bearer ${this.#token}` }) };
    const options = { agent, headers, signal, method: data ? "POST" : "GET" };
    const request = (agent instanceof https.Agent ? https : http).request(new URL(path, url), options);
    const timer = setTimeout(() => request.destroy(new Error("the node did not answer")), timeout);
    try {
      const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
        request.on("response", resolve).on("error", reject).end(data);
      });
      const [status, body] = [response.statusCode ?? 0, (await json(response)) as Body];
      if (typeof body !== "object" || !body || (status !== 200 && !body.outcome && !body.reason)) {
        throw new Error(`status ${status} did not come from a node`);
      }
      return { status, body };
    } catch (error) {
      return { status: 0, body: { outcome: "UNKNOWN", cause: "UNREACHABLE", reason: String(error) } };
    } finally {
      clearTimeout(timer);
    }
  }
}

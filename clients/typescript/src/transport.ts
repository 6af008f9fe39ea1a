// Sends one request until some node answers it, by the rules of clients/conformance/rules/retries.md.

import type { SecureContextOptions } from "node:tls";

import { text } from "./checks.js";
import { ClusterClock, freshFor, uptime } from "./clock.js";
import { Refused, Unavailable } from "./errors.js";
import { Line } from "./line.js";
import { Link } from "./link.js";
import type { Body } from "./outcomes.js";
import { checksumOf, isCrowded, isFromNode, nowOf, type Response } from "./response.js";
import { pause, withAny, within } from "./signals.js";
import { Token } from "./token.js";

const firstBackoff = 250;
const maxBackoff = 1000;
const tryElsewhere = ["NO_OWNER", "NOT_SERVING", "TIMED_OUT", "UNREACHABLE"];
// A node holds a read of a quiet feed for so many milliseconds, and a connection with it. One that takes `held` to fail was kept waiting for its shard.
const feedWait = 10_000;
const held = 2000;
// So many reads are out at once, and so many once a node has refused a connection. From then on, feeds have so many places
// to be held in, and as many to poll from. With a write and an outbox, that makes a token's 16.
const places = 64;
const crowdedPlaces = 6;
const feedPlaces = 4;
// A poll gets `briefPoll` milliseconds, or `briefMargin` times what the last answer took. Feeds for which that was too little
// take turns at so many of the places for polls, with no such limit. So silent ones always leave the rest to the others.
const briefPoll = 1000;
const briefMargin = 4;
const patientPlaces = 2;
const large = 8 << 10;

export interface TransportOptions {
  /** URLs, such as https://10.0.0.1:7400. */
  nodes: readonly string[];
  /** Such as `{ ca: readFileSync("ca.pem") }`. */
  tls?: SecureContextOptions;
  token?: string;
  /** Asked for another token when a node refuses the present one. */
  renewToken?: () => string | Promise<string>;
  /**
   * The id on the first line of `waybill status`. The client then uses only that cluster, or a restore of it.
   * Without it, the client keeps to the cluster that its outbox remembers, or else to the first that it reaches.
   */
  cluster?: string;
}

/** What is kept from one read of a feed to the next. */
export interface Feed {
  readonly key: string;
  shard?: number;
  /** When it sent the first poll that was cut short since its last answer. */
  silentSince?: number;
}

/** Makes an attempt, which the node may hold for so long. A poll that must be brief gets a signal of its own. */
type Ask = (wait: number, brief?: AbortSignal) => Promise<void>;

/** How long a call is retried. The signal also ends an attempt. givesUp is asked between them, with the last answer. */
export interface Patience {
  signal: AbortSignal;
  givesUp?: (last: Response) => boolean | Promise<boolean>;
  /** Each attempt waits for a place. That is for the calls that a program may make in any number. */
  inLine?: boolean;
  /** It reads a feed, and each attempt asks the node to wait for an event if there is a place for that. */
  feed?: Feed;
}

const unknown = (cause: string, reason: string): Response => ({ status: 0, body: { outcome: "UNKNOWN", cause, reason } });

/** Returns what a read has found. */
export function bodyOf({ status, body }: Response): Body | undefined {
  if (body.outcome) {
    throw new Refused(body.cause ?? "", body.reason ?? "", BigInt(body.position ?? 0));
  }
  return status === 200 ? body : undefined;
}

export class Transport {
  readonly clock = new ClusterClock();
  readonly #closing = new AbortController();
  readonly closed = this.#closing.signal;
  readonly #link: Link;
  readonly token: Token;
  readonly #line = new Line(places);
  readonly #holds = new Line(Infinity);
  readonly #polls = new Line(feedPlaces);
  readonly #patientPolls = new Line(patientPlaces);
  #pollTime = briefPoll;
  // The shards for which a feed was kept waiting in vain. The feeds of each ask one at a time, until one has an answer.
  readonly #stuck = new Map<number | undefined, Line>();
  #crowded = false;
  #cutOff = false;
  /** Until a node has told their number, all keys count as one shard's. */
  shards = 1n;
  #shardsTold = false;

  constructor({ nodes, tls, token, renewToken, cluster }: TransportOptions) {
    this.#link = new Link(nodes, tls, text(cluster ?? ""));
    this.token = new Token(token ?? "", renewToken);
  }

  recallCluster(remembered: string): void {
    this.#link.recall(remembered);
  }

  clusterToRemember(): string {
    return this.#link.toRemember();
  }

  /** Returns a node's response that no retry would change. */
  call(path: string, body: Body | undefined, patience: Patience): Promise<Response> {
    const data = body && Buffer.from(JSON.stringify(body));
    return withAny([patience.signal, this.closed], (either) => this.#retry(path, data, { ...patience, signal: either.signal }));
  }

  /** Sends a request once. If another node might do better, the next request goes to one. */
  async once(path: string, body?: Body): Promise<Response> {
    if (this.closed.aborted) {
      return unknown("UNREACHABLE", "the client is closed");
    }
    const [{ visit }, data] = [this.#link, body && Buffer.from(JSON.stringify(body))];
    const response = await withAny([this.closed], ({ signal }) => this.#ask(path, this.token.value, data, signal, 0));
    const { cause, answers } = response.body;
    const all: Body[] = Array.isArray(answers) ? answers : [response.body];
    const failed = all.every((answer) => tryElsewhere.includes(answer?.cause));
    const refused = cause === "UNAUTHENTICATED" || (cause === "FORBIDDEN" && response.shard === undefined);
    if (failed && all.every((answer) => answer.stuck)) {
      void this.#link.lookAround(visit, this.token.value);
    } else if (this.#noteCrowding(response) || failed || refused) {
      this.#link.leave(visit);
    }
    this.clock.stayAbove(refused ? 0n : nowOf(response));
    return response;
  }

  /** Undefined means never written. */
  async read(path: string, query: Record<string, string>, patience: Patience): Promise<Body | undefined> {
    return bodyOf(await this.call(`${path}?${new URLSearchParams(query)}`, undefined, patience));
  }

  /** Returns a page, which is empty if no event has come for a while. */
  async readFeed(feed: Feed, query: Record<string, string>, signal: AbortSignal): Promise<Body> {
    const began = uptime();
    const page = (await this.read("/v1/history", query, { signal, feed }))!;
    if (!page.events) {
      await pause(began + 750 + 500 * Math.random() - uptime(), signal);
    }
    return page;
  }

  /** An answer that took long may have outlasted a sleep. So it is asked for again, with more allowed in case the link is slow. */
  async refreshClock(patience: Patience): Promise<void> {
    for (let allowed = freshFor / 2; this.clock.age() >= Math.max(allowed, freshFor); allowed *= 2) {
      await this.read("/v1/time", {}, patience);
    }
  }

  async learnShards(signal: AbortSignal): Promise<bigint> {
    if (!this.#shardsTold) {
      await this.call("/v1/time", undefined, { signal });
    }
    return this.shards;
  }

  close(): void {
    this.#closing.abort();
    this.#link.close();
  }

  async #retry(path: string, data: Buffer | undefined, patience: Patience): Promise<Response> {
    const { signal, givesUp, feed } = patience;
    let [backoff, moved, renewed, refusedBefore, stuck] = [firstBackoff, false, false, false, false];
    let last = unknown("TIMED_OUT", "the call was aborted, or the client is closed");
    while (!signal.aborted) {
      const earlier = last;
      let [visit, token, sent] = [-1, "", 0];
      await this.#inPlace(patience, stuck, async (wait, brief) => {
        [visit, token, sent] = [this.#link.visit, this.token.value, uptime()];
        last = await this.#ask(wait ? `${path}&wait=${wait}ms` : path, token, data, brief ?? signal, wait);
        if (feed && brief?.aborted && last.status === 0) {
          feed.silentSince ??= sent;
          [visit, last] = [-1, earlier]; // That says nothing of the node.
        } else if (feed && this.#learn(feed, last, sent, wait)) { // Before the next feed gets this place.
          stuck = true;
        }
      });
      if (visit < 0) {
        continue; // It got no place in time, was cut short, or belongs in another line by now.
      }
      if (signal.aborted && last.status === 0 && earlier.status !== 0) {
        last = earlier; // A node's reason says more than that the attempt was cut short.
        break;
      }
      const { outcome, cause } = last.body;
      if (cause === "UNAUTHENTICATED" && this.token.renewal && !renewed) {
        await this.token.renew(token, signal).catch((error) => {
          this.#link.leave(visit);
          throw error;
        });
        renewed = true;
        continue;
      }
      if (last.body.outOfScope) {
        return last;
      }
      if (cause === "FORBIDDEN" && last.shard !== undefined) {
        break; // The node has taken the token, and it is for another name.
      }
      if (cause === "UNAUTHENTICATED" || cause === "FORBIDDEN") { // Its time is not taken, as no id should be made.
        this.#link.leave(visit); // This node may be the only one that lacks a new key, or a host's name.
        if (refusedBefore) {
          break; // That says nothing of earlier copies.
        }
        refusedBefore = true;
        continue;
      }
      this.clock.hear(nowOf(last), sent, last.window, last.body.lineage);
      if (outcome !== "UNKNOWN" || cause === "STILL_OPEN") {
        return last;
      }

      renewed = false;
      refusedBefore &&= last.shard === undefined; // A node that names the shard has taken the token.
      if (tryElsewhere.includes(cause) && last.body.stuck) {
        void this.#link.lookAround(visit, token);
      } else if (this.#noteCrowding(last) || tryElsewhere.includes(cause)) {
        const left = this.#link.leave(visit);
        if (!moved && !(await givesUp?.(last))) {
          moved = left;
          continue;
        }
      }
      // A request that a node kept for long has waited enough.
      await pause(sent + backoff * (0.75 + Math.random() / 2) - uptime(), signal);
      backoff = Math.min(2 * backoff, maxBackoff);
      if (await givesUp?.(last)) {
        break;
      }
    }
    throw new Unavailable(last.body.cause ?? "", last.body.reason ?? "", last.shard);
  }

  /** Returns whether the node has too many of this token's connections. */
  #noteCrowding(response: Response): boolean {
    if (isCrowded(response) && !this.#crowded) {
      [this.#crowded, this.#line.places, this.#holds.places] = [true, crowdedPlaces, feedPlaces];
      this.#link.endHolds();
    }
    return isCrowded(response);
  }

  /** Makes an attempt once it has a place, and tells it for how long the node may hold it. It makes none if a feed's shard has died or come back meanwhile. */
  #inPlace({ signal, inLine, feed }: Patience, stuck: boolean, ask: Ask): Promise<void> {
    if (!feed) {
      return inLine ? this.#line.inPlace(signal, () => ask(0)) : ask(0);
    }
    const gate = this.#stuck.get(feed.shard);
    if ((gate || stuck) && this.#crowded) { // The node would hold it anyway, and the polls of other feeds must not wait for that.
      const apart = async () => {
        if (this.#stuck.get(feed.shard) === gate) {
          await this.#holds.inPlace(signal, () => ask(0));
        }
      };
      return gate ? gate.inPlace(signal, apart) : apart();
    }
    if (this.#holds.hasRoom()) {
      return this.#holds.inPlace(signal, () => ask(feedWait));
    }
    return this.#poll(feed, signal, ask);
  }

  /** A feed waits for a patient place only twice as long as it has been silent. So one that was late once is soon polled again. */
  async #poll(feed: Feed, signal: AbortSignal, ask: Ask): Promise<void> {
    let patient = false;
    const poll = async (): Promise<void> => {
      if (!(await this.#isOnAStuckShard(feed, signal))) {
        await (patient ? ask(0) : within(this.#pollTime, signal, (brief) => ask(0, brief)));
      }
    };
    if (feed.silentSince !== undefined) {
      await within(2 * (uptime() - feed.silentSince), signal, (waiting) =>
        this.#patientPolls.inPlace(waiting, () => {
          patient = true;
          return this.#polls.inPlace(signal, poll, true);
        }));
    }
    if (!patient) {
      await this.#polls.inPlace(signal, poll);
    }
  }

  async #isOnAStuckShard(feed: Feed, signal: AbortSignal): Promise<boolean> {
    if (this.#stuck.size > 0 && feed.shard === undefined) {
      feed.shard = (await this.#attempt(`/v1/time?${new URLSearchParams({ key: feed.key })}`, this.token.value, undefined, signal, 0)).shard;
    }
    return this.#stuck.has(feed.shard);
  }

  /** Notes what an answer says of the feed and its shard. Returns whether the feed is stuck, on a shard that the node did not name. */
  #learn(feed: Feed, answer: Response, sent: number, wait: number): boolean {
    const { body, shard } = answer;
    const wasHeld = body.outcome === "UNKNOWN" && body.cause !== "UNREACHABLE" && !isCrowded(answer) && uptime() - sent > held;
    if (body.outcome !== "UNKNOWN") {
      feed.silentSince = undefined;
      if (!wait) {
        this.#pollTime = Math.max(briefPoll, briefMargin * (uptime() - sent));
      }
    }
    if (shard === undefined) {
      return wasHeld;
    }
    feed.shard = shard;
    if (wasHeld) {
      this.#stuck.set(shard, this.#stuck.get(shard) ?? new Line(1));
    } else if (body.outcome !== "UNKNOWN") {
      this.#stuck.delete(shard);
    }
    return false;
  }

  /** A node that refuses a request by its head hangs up, and a sender may never hear why. So after a large one is cut off, a small one goes first. */
  async #ask(path: string, token: string, data: Buffer | undefined, signal: AbortSignal, wait: number): Promise<Response> {
    if (!data || data.length <= large) {
      return this.#attempt(path, token, data, signal, wait);
    }
    if (this.#cutOff) {
      const small = await this.#attempt("/v1/time", token, undefined, signal, 0);
      if (small.body.outcome === "UNKNOWN" || small.body.cause === "UNAUTHENTICATED") {
        return small;
      }
    }
    const response = await this.#attempt(path, token, data, signal, wait);
    this.#cutOff = response.body.cause === "UNREACHABLE";
    return response;
  }

  async #attempt(path: string, token: string, data: Buffer | undefined, signal: AbortSignal, wait: number): Promise<Response> {
    const { visit } = this.#link;
    try {
      const { head, body } = await this.#link.exchange(path, token, data, signal, wait);
      const number = (name: string) => (/^\d{1,9}$/.test(String(head.headers[name])) ? Number(head.headers[name]) : undefined);
      const response = {
        status: head.statusCode ?? 0,
        body: parse(body),
        shard: number("waybill-shard"),
        window: number("waybill-window"),
        last: head.headers.connection === "close" || "waybill-crowded" in head.headers,
        checksum: body.includes("INVALID") ? checksumOf(path, data) : undefined,
      };
      if (isFromNode(path, response)) {
        const [cluster, source] = ["waybill-cluster", "waybill-source"].map((name) => String(head.headers[name] ?? ""));
        this.#link.hear(visit, cluster, "waybill-unrelated" in head.headers, source, token);
        if (Number.isInteger(response.body.shards) && response.body.shards > 0) {
          [this.shards, this.#shardsTold] = [BigInt(response.body.shards), true];
        }
        return response;
      }
      return unknown("UNREACHABLE", `an answer with the status ${response.status} did not come from a node`);
    } catch (error) {
      return unknown("UNREACHABLE", String(error));
    }
  }
}

/** The error's text could quote an echo of the token. */
function parse(json: string): Body {
  try {
    return JSON.parse(json);
  } catch {
    return {};
  }
}

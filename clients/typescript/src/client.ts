// Ids, order, and what each answer means.

import { randomBytes } from "node:crypto";

import { Refused, Unavailable } from "./errors.js";
import { content, type Content, type FollowUp, type Op } from "./ops.js";
import { outcomeOf, type Body, type Outcome, type WriteID } from "./outcomes.js";
import { pageOf, recordOf, type Page, type StoredRecord } from "./reads.js";
import { Transport, type TransportOptions } from "./transport.js";

export interface ClientOptions extends TransportOptions {
  /** Names the device, and must be the token's name. */
  name: string;
}

export interface CallOptions {
  /** Ends the retrying. The default does so after 30 s. */
  signal?: AbortSignal;
}

export interface WriteOptions extends CallOptions {
  followUps?: readonly FollowUp[];
}

/** A node holds a read of a quiet feed for this many milliseconds. */
const feedWait = 10_000;

const signalOf = (options: CallOptions) => options.signal ?? AbortSignal.timeout(30_000);

/** One program's way to a cluster. It needs no network until it is used. */
export class Client {
  readonly #transport: Transport;
  readonly #identity: string;
  #lastSeq = 0n;
  /** Ends when the latest write has. Each waits for the one before, so they apply in the order of the calls. */
  #turn: Promise<unknown> = Promise.resolve();

  constructor(options: ClientOptions) {
    this.#transport = new Transport(options);
    this.#identity = `${options.name}/${randomBytes(8).toString("hex")}`;
  }

  /** Applies ops to one record, all or none, and retries until it has a final answer or the signal comes. */
  async write(key: string, ops: readonly Op[], options: WriteOptions = {}): Promise<Outcome> {
    const [write, signal] = [content(key, ops, options.followUps), signalOf(options)];
    return this.#inTurn(async () => {
      let id: WriteID;
      try {
        id = await this.newID(key, { signal });
      } catch (error) {
        return { outcome: "NOT_APPLIED", cause: "NOT_SENT", reason: (error as Error).message };
      }
      return this.#settle(id, write, signal);
    });
  }

  /** Returns an id to save, and then give to retry. It ages from now on, so this waits while offline. */
  async newID(key: string, options: CallOptions = {}): Promise<WriteID> {
    if (!this.#transport.clock.fresh()) {
      await this.#read("/v1/time", {}, signalOf(options));
    }
    const now = this.#transport.clock.now();
    this.#lastSeq = now > this.#lastSeq ? now : this.#lastSeq + 1n;
    return { client: this.#identity, seq: String(this.#lastSeq), key };
  }

  /** Sends a write under the given id, from any process, and returns its one true outcome. */
  async retry(id: WriteID, ops: readonly Op[], options: WriteOptions = {}): Promise<Outcome> {
    const [write, signal] = [content(id.key, ops, options.followUps), signalOf(options)];
    return this.#inTurn(() => this.#settle(id, write, signal));
  }

  /** Returns a write's result if it has applied, and otherwise makes sure that it never will. */
  cancel(id: WriteID, options: CallOptions = {}): Promise<Outcome> {
    return this.#post("/v1/cancel", id, {}, signalOf(options));
  }

  /** Looks up what became of a write, and changes nothing. */
  outcome(id: WriteID, options: CallOptions = {}): Promise<Outcome> {
    const query = new URLSearchParams({ client: id.client, seq: id.seq, key: id.key });
    return this.#ask(id, `/v1/outcome?${query}`, undefined, signalOf(options));
  }

  /** Reads a record, with every write that has been acknowledged. Undefined means never written. */
  async get(key: string, options: CallOptions = {}): Promise<StoredRecord | undefined> {
    const body = await this.#read("/v1/record", { key }, signalOf(options));
    return body && recordOf(body);
  }

  /** Reads one page of a history. Positions count from 1, and it starts at the first that is kept. */
  async history(key: string, field: string, options: CallOptions & { from?: bigint; limit?: number } = {}): Promise<Page> {
    const query = { key, field, from: String(options.from ?? 0), limit: String(options.limit ?? 100) };
    return pageOf((await this.#read("/v1/history", query, signalOf(options))) ?? {});
  }

  /** Reads the newest events of a history, oldest first. */
  async newest(key: string, field: string, count: number, options: CallOptions = {}): Promise<Page> {
    return pageOf((await this.#read("/v1/history", { key, field, last: String(count) }, signalOf(options))) ?? {});
  }

  /** Yields a feed's events as they come, from a saved cursor or else from the first. It waits out any outage, until the signal. */
  async *follow(key: string, field: string, options: CallOptions & { cursor?: string } = {}): AsyncGenerator<Page, never> {
    const query = { key, field, cursor: options.cursor || "new", wait: `${feedWait / 1000}s` };
    const signal = options.signal ?? new AbortController().signal;
    for (;;) {
      const page = pageOf((await this.#read("/v1/history", query, signal, feedWait))!);
      query.cursor = page.cursor!;
      if (page.events.length > 0) {
        yield page;
      }
    }
  }

  /** Ends all retrying. An open write ends as UNKNOWN. */
  close(): void {
    this.#transport.close();
  }

  #inTurn(work: () => Promise<Outcome>): Promise<Outcome> {
    const done = this.#turn.then(work);
    this.#turn = done.catch(() => {});
    return done;
  }

  async #settle(id: WriteID, write: Content, signal: AbortSignal): Promise<Outcome> {
    const answer = await this.#post("/v1/write", id, write, signal);
    if (answer.outcome !== "INVALID" || answer.cause === "ID_REUSED") {
      return answer;
    }
    // INVALID speaks of one copy, and a node of another version may have taken an earlier one.
    const cancelled = await this.cancel(id, { signal });
    return cancelled.outcome === "NOT_APPLIED" || cancelled.outcome === "INVALID" ? answer : cancelled;
  }

  async #post(path: string, id: WriteID, write: Partial<Content>, signal: AbortSignal): Promise<Outcome> {
    const answer = await this.#ask(id, path, { ...write, client: id.client, seq: id.seq, key: id.key }, signal);
    return answer.outcome === "EXPIRED" ? this.outcome(id, { signal }) : answer;
  }

  async #ask(id: WriteID, path: string, body: Body | undefined, signal: AbortSignal): Promise<Outcome> {
    try {
      return outcomeOf(id, (await this.#transport.call(path, body, signal)).body);
    } catch (error) {
      return { outcome: "UNKNOWN", id, cause: error instanceof Unavailable ? error.cause : "", reason: (error as Error).message };
    }
  }

  async #read(path: string, query: Record<string, string>, signal: AbortSignal, wait = 0): Promise<Body | undefined> {
    const { status, body } = await this.#transport.call(`${path}?${new URLSearchParams(query)}`, undefined, signal, wait);
    if (status !== 200 && status !== 404) {
      throw new Refused(body.cause ?? "", body.reason ?? "", BigInt(body.position ?? 0));
    }
    return status === 200 ? body : undefined;
  }
}

// The calls that a program makes.

import { AsyncWriter } from "./async.js";
import { changePages, type ChangeOptions, type ChangePage } from "./changes.js";
import { fits, integer, maxClientBytes, maxKeyBytes, text } from "./checks.js";
import { content, type Op, type OtherRecords } from "./ops.js";
import { copyOf, outcomeOf, type Body, type Outcome, type WriteID } from "./outcomes.js";
import {
  pageOf, recordOf, recordPageOf, withEventsOf, type KeyedRecord, type Page, type RecordPage, type RecordWithEvents, type StoredRecord,
} from "./reads.js";
import * as settle from "./settle.js";
import { bodyOf, Transport, type TransportOptions } from "./transport.js";
import { newTag, Writer } from "./writer.js";

export interface ClientOptions extends TransportOptions {
  /** Names the device, and must be the token's name. */
  name: string;
}

export interface CallOptions {
  /** Ends the retrying. The default does so after 30 s. */
  signal?: AbortSignal;
}

export interface WriteOptions extends CallOptions, OtherRecords {}

export interface ReadOptions extends CallOptions {
  /** Lets a near replica answer. The read then reflects every write that was acknowledged over so many milliseconds before. */
  maxStaleMillis?: number;
}

export interface ListOptions extends CallOptions {
  /** Only the keys above this. */
  after?: string;
  /** The most records that one request brings: 1,000 unless it is set lower. */
  pageSize?: number;
}

const maxPageEvents = 1000;
const maxRecords = 1000;

const signalOf = (options: CallOptions) => options.signal ?? AbortSignal.timeout(30_000);

function staleOf({ maxStaleMillis = 0 }: ReadOptions): Record<string, string> {
  const millis = Math.min(Number(integer(maxStaleMillis, 0n)), 2 ** 32 - 1);
  return millis > 0 ? { max_stale: `${millis}ms` } : {};
}

/** What an outbox needs of its client. */
export let partsOf: (client: Client) => { name: string; transport: Transport };

/** One program's way to a cluster. It needs no network until it is used. */
export class Client {
  readonly #name: string;
  readonly #transport: Transport;
  readonly #writer: Writer;
  readonly #async: AsyncWriter;

  static {
    partsOf = (client) => ({ name: client.#name, transport: client.#transport });
  }

  constructor(options: ClientOptions) {
    this.#name = text(options.name);
    if (this.#name === "" || !fits(`${this.#name}/${newTag()}`, maxClientBytes)) {
      throw new RangeError(`a name has 1 to ${maxClientBytes - 1 - newTag().length} bytes`);
    }
    this.#transport = new Transport(options);
    this.#writer = new Writer(this.#name, this.#transport);
    this.#async = new AsyncWriter(this.#name, this.#transport, this.#writer);
  }

  /** Why asynchronous writes are not going out, if they are not. Being offline counts only after 30 s. */
  get trouble(): Error | undefined {
    return this.#async.trouble;
  }

  /** Applies ops to one record and any parts to others, all or none, and retries until it has a final answer or the signal comes. */
  async write(key: string, ops: readonly Op[], options: WriteOptions = {}): Promise<Outcome> {
    return this.#writer.write(content(key, ops, options), signalOf(options));
  }

  /**
   * Starts a write beside any others that this has started. They go in batches, and a shard's apply in the order of the calls, plain ones too.
   * It has no deadline, and ends as UNKNOWN only at a close. A bad argument throws at once, and so does a full queue: see room.
   */
  writeAsync(key: string, ops: readonly Op[], options: OtherRecords = {}): Promise<Outcome> {
    return this.#async.write(content(key, ops, options));
  }

  /**
   * Returns once fewer than 10,000 asynchronous writes wait, with one more counted for each 4 KiB. At twice as many, writeAsync throws QueueFull.
   * If slow shards have most of those, the other shards have as many again. Give the next write's key and parts to wait only for its own room.
   */
  room(key?: string, options: OtherRecords = {}): Promise<void> {
    return this.#async.room(key === undefined ? undefined : { key, with: options.parts?.slice() });
  }

  /** Returns an id to save, and then give to retry. It ages from now on, so this waits while offline. */
  async newID(key: string, options: CallOptions = {}): Promise<WriteID> {
    if (!fits(text(key), maxKeyBytes)) {
      throw new RangeError(`a key has 1 to ${maxKeyBytes} bytes`);
    }
    return this.#writer.newID(key, signalOf(options));
  }

  /** Sends a write under the given id, from any process, and returns its one true outcome. */
  async retry(id: WriteID, ops: readonly Op[], options: WriteOptions = {}): Promise<Outcome> {
    const own = copyOf(id);
    return settle.impossible(own) ?? this.#writer.retry(own, content(own.key, ops, options), signalOf(options));
  }

  /** Returns a write's result if it has applied, and otherwise makes sure that it never will. */
  async cancel(id: WriteID, options: CallOptions = {}): Promise<Outcome> {
    const own = copyOf(id);
    return settle.impossible(own) ?? settle.cancel(this.#transport, own, { signal: signalOf(options), inLine: true }).catch(settle.unknown(own));
  }

  /** Looks up what became of a write, and changes nothing. */
  async outcome(id: WriteID, options: CallOptions = {}): Promise<Outcome> {
    const own = copyOf(id);
    const lookUp = async () => outcomeOf(own, (await settle.lookUp(this.#transport, own, { signal: signalOf(options), inLine: true })).body);
    return settle.impossible(own) ?? lookUp().catch(settle.unknown(own));
  }

  /** Reads a record, with every write that has been acknowledged. Undefined means never written. */
  async get(key: string, options: ReadOptions = {}): Promise<StoredRecord | undefined> {
    const body = await this.#transport.read("/v1/record", { key: text(key), ...staleOf(options) }, { signal: signalOf(options), inLine: true });
    return body && recordOf(body);
  }

  /** Reads up to 1,000 records in one request, each with the `last` events of its histories. Undefined means never written. */
  async getAll(keys: readonly string[], options: ReadOptions & { last?: number } = {}): Promise<(RecordWithEvents | undefined)[]> {
    if (keys.length > maxRecords || !keys.every((key) => fits(text(key), maxKeyBytes))) {
      throw new RangeError(`a call reads at most ${maxRecords} records, and a key has 1 to ${maxKeyBytes} bytes`);
    }
    if (keys.length === 0) {
      return [];
    }
    const request = { keys, last: Number(integer(options.last ?? 0, 0n, BigInt(maxPageEvents))), ...staleOf(options) };
    return bodyOf(await this.#transport.call("/v1/records", request, { signal: signalOf(options), inLine: true }))!.records.map(withEventsOf);
  }

  /**
   * Yields the records with a prefix, in the order of their keys' UTF-8 bytes. Without a signal, each page gets 30 s.
   * Each page has every write that was acknowledged before it. Together they are no snapshot of one moment.
   */
  async *list(prefix = "", options: ListOptions = {}): AsyncGenerator<KeyedRecord, void> {
    let after = options.after;
    do {
      const page = await this.listPage(prefix, { ...options, after });
      yield* page.records;
      after = page.next;
    } while (after);
  }

  /** Reads one page of a list. It may be short or empty, and still not be the last. */
  async listPage(prefix = "", options: ListOptions = {}): Promise<RecordPage> {
    const query = { prefix: text(prefix), after: text(options.after ?? ""), limit: integer(options.pageSize ?? maxRecords, 0n) };
    if (![query.prefix, query.after].every((bound) => bound === "" || fits(bound, maxKeyBytes))) {
      throw new RangeError(`prefix and after have up to ${maxKeyBytes} bytes`);
    }
    return recordPageOf((await this.#transport.read("/v1/records", query, { signal: signalOf(options), inLine: true }))!);
  }

  /**
   * Reads one page of a history. Positions count from 1, and it starts at the first that is kept. A limit of 0 means 100.
   * With newestFirst the page goes backwards, and starts at the newest event. Nodes before format 9 refuse that.
   */
  async history(key: string, field: string, options: ReadOptions & { from?: bigint; limit?: number; newestFirst?: boolean } = {}): Promise<Page> {
    const order: Record<string, string> = options.newestFirst ? { order: "newest" } : {};
    const query = { from: integer(options.from ?? 0, 0n), limit: integer(options.limit ?? 100, 0n), ...order, ...staleOf(options) };
    return pageOf(await this.#page(key, field, query, signalOf(options)));
  }

  /** Reads the newest events of a history, 1,000 at most, oldest first. */
  async newest(key: string, field: string, count: number, options: ReadOptions = {}): Promise<Page> {
    const [wanted, signal] = [Math.min(Number(integer(count, 0n)), maxPageEvents), signalOf(options)];
    if (staleOf(options).max_stale && wanted > 0) {
      const body = await this.#page(key, field, { last: String(wanted), ...staleOf(options) }, signal);
      if (!body.next) { // Several pages need a cursor, which only the owner can give.
        return pageOf(body);
      }
    }
    const events: Page["events"] = [];
    let query: Record<string, string> = { last: String(wanted) };
    while (events.length < wanted) { // A page that is full ends before the newest.
      const body = await this.#page(key, field, query, signal);
      events.push(...pageOf(body).events);
      if (!body.next) {
        break;
      }
      query = { cursor: body.cursor, limit: String(wanted - events.length) };
    }
    return { events };
  }

  /** Yields a feed's events as they come, from a saved cursor or else from the first. It waits out any outage, until the signal. */
  async *follow(key: string, field: string, options: CallOptions & { cursor?: string } = {}): AsyncGenerator<Page, never> {
    const query = { key: text(key), field: text(field), cursor: text(options.cursor || "new") };
    const signal = options.signal ?? new AbortController().signal;
    const feed = { key: query.key };
    for (;;) {
      const body = await this.#transport.readFeed(feed, query, signal);
      const page = pageOf(body, body.cursor);
      query.cursor = body.cursor;
      if (page.events.length > 0) {
        yield page;
      }
    }
  }

  /** Yields every applied write, follow-up and expiry once, in order for each key. It waits out any outage, until the signal. */
  changes(options: ChangeOptions = {}): AsyncGenerator<ChangePage, void> {
    return changePages(this.#transport, options);
  }

  /** Ends all retrying. A write that has left ends as UNKNOWN, and one that waits for its turn as not sent. */
  close(): void {
    this.#async.close();
    this.#transport.close();
  }

  async #page(key: string, field: string, query: Record<string, string>, signal: AbortSignal): Promise<Body> {
    const whole = { key: text(key), field: text(field), ...(!query.max_stale && !query.order && { cursor: "new" }), ...query };
    return (await this.#transport.read("/v1/history", whole, { signal, inLine: true })) ?? {};
  }
}

// A queue of writes on the device's own disk.

import { EventEmitter, once } from "node:events";

import { integer, text } from "./checks.js";
import { partsOf, type Client } from "./client.js";
import { sizeOf } from "./dispatcher.js";
import type { Entry } from "./entry.js";
import { Filing, type FilePut } from "./filing.js";
import { content, type Op, type OtherRecords } from "./ops.js";
import type { Outcome } from "./outcomes.js";
import { Queue } from "./queue.js";

export { Damaged, InDoubt, Locked, OutboxFull } from "./errors.js";

/** The end of a queued write. Its outcome is never UNKNOWN. */
export type Settled = Outcome & { number: number; note: string };

export interface PutOptions extends OtherRecords {
  /** It comes back with the result. */
  note?: string;
}

const settledOf = ({ number, note, outcome }: Entry): Settled => ({ ...outcome!, number, note });

/**
 * Takes writes while offline, and applies each once, in order within its shard, however often the program is killed.
 *
 * It sends in the background, and closes the client when it is closed. One process may have the file open.
 * docs/clients/outbox.md says what holds for backups and copies of the file.
 */
export class Outbox {
  readonly #queue: Queue;
  readonly #client: Client;
  readonly #filing: Filing;
  /** For each write that is waited for. */
  readonly #news = new Map<number, EventEmitter>();
  #closed = false;

  constructor(path: string, client: Client, { maxWrites = 100_000 } = {}) {
    const { name, transport } = partsOf(client);
    this.#client = client;
    this.#queue = new Queue(path, maxWrites);
    try {
      this.#filing = new Filing(name, transport, this.#queue, (settled) => this.#tell(settled));
    } catch (error) {
      this.#queue.close();
      throw error;
    }
  }

  /** Why writes are not going out, if they are not. Being offline counts only after 30 s. */
  get trouble(): Error | undefined {
    return this.#filing.trouble;
  }

  /** Queues a write and returns its number, once it is on disk. If it throws anything but InDoubt, it has queued nothing. */
  put(key: string, ops: readonly Op[], options: PutOptions = {}): number {
    const end: { number?: number; error?: unknown } = {};
    this.#put(key, ops, options, { resolve: (number) => (end.number = number), reject: (error) => (end.error = error) });
    this.#filing.flush();
    if (end.number === undefined) {
      throw end.error;
    }
    return end.number;
  }

  /** As put, but those that wait together share one commit. All puts are queued in the order of their calls. */
  putAsync(key: string, ops: readonly Op[], options: PutOptions = {}): Promise<number> {
    return new Promise((resolve, reject) => this.#put(key, ops, options, { resolve, reject }));
  }

  /** The number of the latest write, which tells whether a put that was killed or in doubt took effect. */
  last(): number {
    return this.#queue.last();
  }

  /** Returns one write's result, when it has one. */
  async wait(number: number, { signal }: { signal?: AbortSignal } = {}): Promise<Settled> {
    number = Number(integer(number));
    let entry: Entry | undefined;
    while (!entry && !(entry = this.#settled(number))) {
      const news = this.#news.get(number) ?? new EventEmitter().setMaxListeners(0);
      this.#news.set(number, news);
      [entry] = await once(news, "news", { signal });
    }
    return settledOf(entry);
  }

  /** Returns the oldest results. Each comes again, also after a restart, until it is forgotten. */
  results(limit = 100): Settled[] {
    return this.#queue.settled(Number(integer(limit))).map(settledOf);
  }

  /** Drops a result, or many in one commit. */
  forget(numbers: number | readonly number[]): void {
    this.#queue.forget([numbers].flat().map((number) => Number(integer(number))));
  }

  /** Commits the puts that wait, and stops sending. What is unsettled goes on when the file is next opened. */
  close(): void {
    this.#client.close();
    if (!this.#closed) {
      this.#closed = true;
      this.#filing.flush();
      this.#filing.close();
      this.#queue.close();
      this.#tell();
    }
  }

  #put(key: string, ops: readonly Op[], options: PutOptions, ends: Pick<FilePut, "resolve" | "reject">): void {
    const [write, { note = "" }] = [content(key, ops, options), options];
    if (this.#closed) {
      throw new Error("the outbox is closed");
    }
    this.#filing.put({ write, size: sizeOf(write), since: Infinity, note: text(note), ...ends });
  }

  /** It throws for a write that will not be settled. */
  #settled(number: number): Entry | undefined {
    if (this.#filing.isSending(number)) {
      return undefined;
    }
    const entry = this.#queue.get(number);
    if (!entry) {
      throw new RangeError(`the outbox has no write ${number}`);
    }
    if (!entry.outcome && this.#filing.damage) {
      throw this.#filing.damage;
    }
    return entry.outcome && entry;
  }

  /** With no entry, all who wait look again. */
  #tell(settled?: Entry): void {
    for (const number of settled ? [settled.number] : this.#news.keys()) {
      this.#news.get(number)?.emit("news", settled);
      this.#news.delete(number);
    }
  }
}

// A queue of writes on the device's own disk.

import { EventEmitter, once } from "node:events";
import { setImmediate } from "node:timers/promises";

import { integer, text } from "./checks.js";
import { partsOf, type Client } from "./client.js";
import { Courier } from "./delivery.js";
import { Unavailable } from "./errors.js";
import { content, type FollowUp, type Op } from "./ops.js";
import type { Outcome } from "./outcomes.js";
import { Queue, type Entry } from "./queue.js";
import { pause } from "./signals.js";

export { Damaged, InDoubt, Locked, OutboxFull } from "./errors.js";

/** The end of a queued write. Its outcome is never UNKNOWN. */
export type Settled = Outcome & { number: number; note: string };

// The client waits out the network by itself. Pauses grow only for a refusal, and for the disk.
const firstPause = 250;
const maxPause = 30_000;
/** A refusal of one shard's writes must not keep new ones to other shards waiting for longer than this. */
const maxShardPause = 3000;
const refusals = ["UNAUTHENTICATED", "FORBIDDEN", "MALFORMED", "EXPIRED"];

const settledOf = ({ number, note, outcome }: Entry): Settled => ({ ...outcome!, number, note });

/**
 * Takes writes while offline, and applies each once and in order, however often the program is killed.
 *
 * It sends in the background, and closes the client when it is closed. One process may have the file open.
 * Don't restore the file from a backup or copy it to another device: see docs/clients/outbox.md.
 */
export class Outbox {
  /** Why writes are not going out, if they are not. Being offline counts only after 30 s. */
  trouble?: Error;
  readonly #queue: Queue;
  readonly #client: Client;
  readonly #courier: Courier;
  readonly #maxWrites: number;
  readonly #changes = new EventEmitter().setMaxListeners(0);
  readonly #closing = new AbortController();
  // The shards that are stuck, the shards of the keys that wait for them, and those that may be passed if they are stuck.
  readonly #stuck = new Map<number | undefined, Unavailable>();
  readonly #shards = new Map<string, number>();
  #passable = new Set<number | undefined>();

  constructor(path: string, client: Client, { maxWrites = 100_000 } = {}) {
    const { name, transport } = partsOf(client);
    this.#courier = new Courier(name, transport, (entry) => this.#save(entry));
    this.#client = client;
    this.#maxWrites = maxWrites;
    this.#queue = new Queue(path);
    void this.#send();
  }

  /**
   * Queues a write and returns its number, once it is on disk. The note comes back with its result.
   * If it throws anything but InDoubt, it has queued nothing.
   */
  put(key: string, ops: readonly Op[], options: { note?: string; followUps?: readonly FollowUp[] } = {}): number {
    const { note = "" } = options;
    const entry = { write: content(key, ops, options), note: text(note), client: this.#courier.newIdentity() };
    try {
      return this.#queue.add(entry, this.#maxWrites);
    } finally {
      this.#changes.emit("change");
    }
  }

  /** The number of the latest write, which tells whether a put that was killed or in doubt took effect. */
  last(): number {
    return this.#queue.last();
  }

  /** Returns one write's result, when it has one. */
  async wait(number: number, { signal }: { signal?: AbortSignal } = {}): Promise<Settled> {
    for (;;) {
      const [entry] = this.#queue.select("number = ?", [Number(integer(number))]);
      if (!entry) {
        throw new RangeError(`the outbox has no write ${number}`);
      }
      if (entry.outcome) {
        return settledOf(entry);
      }
      await once(this.#changes, "change", { signal });
    }
  }

  /** Returns the oldest results. Each comes again, also after a restart, until it is forgotten. */
  results(limit = 100): Settled[] {
    return this.#queue.select("settled = 1", [], Number(integer(limit))).map(settledOf);
  }

  forget(number: number): void {
    this.#queue.forget(Number(integer(number)));
  }

  /** Stops sending. What is unsettled goes on when the file is next opened. */
  close(): void {
    this.#closing.abort();
    this.#client.close();
    this.#queue.close();
    this.#changes.emit("change");
  }

  #save(entry: Entry): void {
    this.#queue.update(entry);
    this.#changes.emit("change");
  }

  async #send(): Promise<void> {
    const { signal } = this.#closing;
    let wait = firstPause;
    while (!signal.aborted) {
      try {
        await (this.#queue.select("settled = 0").length > 0 ? this.#goRound() : once(this.#changes, "change"));
        wait = firstPause;
      } catch (error) {
        this.trouble = signal.aborted ? undefined : (error as Error);
        this.#changes.emit("change");
        if (error instanceof Unavailable && !refusals.includes(error.cause) && !this.#courier.transport.closed.aborted) {
          wait = firstPause;
        } else if (this.#stuck.size > 0) {
          wait = Math.min(wait, maxShardPause);
        }
        await pause(wait, signal);
        wait = Math.min(2 * wait, maxPause);
      }
    }
  }

  /**
   * Sends what is queued, in order. A shard that is stuck is passed over, with all of its later writes.
   * It may have been stuck only in an outage of all. So before a write passes it, it gets another try, in the order of the queue.
   */
  async #goRound(): Promise<void> {
    const stuck = this.#stuck;
    const passOnlyStuck = () => (this.#passable = new Set([...this.#passable].filter((shard) => stuck.has(shard))));
    passOnlyStuck();
    let [retried] = stuck.keys(); // Only one, as each costs seconds.
    stuck.delete(retried);
    let number = 0;
    const oldest = () => [...stuck.values()][0];
    const mayGo = (key: string, shard?: number) => {
      if (stuck.size > 0 && shard === undefined) {
        throw oldest();
      }
      if (retried !== undefined && shard === retried) { // The others may be back too.
        retried = undefined;
        this.#passable.clear();
      }
      const again = [...stuck.keys()].filter((other) => !this.#passable.has(other));
      if (again.length > 0) {
        for (const other of again) {
          stuck.delete(other);
          this.#passable.add(other);
        }
        number = 0;
        return false;
      }
      if (stuck.has(shard)) {
        this.#shards.set(key, shard!);
      }
      return !stuck.has(shard);
    };

    const last = this.#queue.last();
    const next = (): Entry | undefined => this.#queue.select("settled = 0 AND number > ? AND number <= ?", [number, last])[0];
    for (let entry = next(); entry; entry = next()) {
      number = entry.number;
      const { key } = entry.write;
      if (stuck.size > 0 && !this.#shards.has(key)) {
        const shard = await this.#courier.shardOf(key);
        if (stuck.has(shard)) {
          this.#shards.set(key, shard!);
        }
      }
      if (stuck.has(this.#shards.get(key))) {
        await setImmediate(); // A long queue must not hold up the program.
        continue;
      }
      try {
        await this.#courier.deliver(entry, (shard) => mayGo(key, shard));
        if (!entry.outcome) {
          continue;
        }
        if (this.#passable.has(this.#shards.get(key))) { // An outage has ended, and whatever fails from now on may be in the next.
          passOnlyStuck();
        }
      } catch (error) {
        if (!(error instanceof Unavailable) || error.shard === undefined || error === oldest()) {
          throw error;
        }
        this.#shards.set(key, error.shard);
        stuck.set(error.shard, stuck.get(error.shard) ?? this.#courier.explain(entry, error));
      }
      this.trouble = oldest();
    }
    if (stuck.size > 0) {
      throw oldest();
    }
    this.#shards.clear();
  }
}

// A queue of writes on the device's own disk, by the steps of docs/clients/outbox.md.

import { EventEmitter, once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import type { Client } from "./client.js";
import { Unavailable } from "./errors.js";
import { content, type FollowUp, type Op } from "./ops.js";
import type { Outcome } from "./outcomes.js";
import { Queue, type Entry } from "./queue.js";

export { Damaged } from "./queue.js";

/** The outbox did not take the write. Forget some results first. */
export class OutboxFull extends Error {}

/** The end of a queued write. Its outcome is never UNKNOWN. */
export type Settled = Outcome & { number: number; note: string };

// The client waits out the network by itself. These pauses are for what it gives up on, and for the disk.
const firstPause = 250;
const maxPause = 30_000;

const settledOf = ({ number, note, outcome }: Entry): Settled => ({ ...outcome!, number, note });

/**
 * Takes writes while offline, and applies each once and in order, however often the program is killed.
 *
 * It sends in the background, and closes the client when it is closed. One process may have the file open.
 * Never restore the file from a backup or copy it to another device: its writes would apply again.
 */
export class Outbox {
  /** What waiting may not mend, such as a refused token or a damaged file. Being offline is no trouble. */
  trouble?: Error;
  readonly #queue: Queue;
  readonly #client: Client;
  readonly #maxWrites: number;
  readonly #changes = new EventEmitter().setMaxListeners(0);
  readonly #closing = new AbortController();

  constructor(path: string, client: Client, { maxWrites = 100_000 } = {}) {
    this.#queue = new Queue(path);
    this.#client = client;
    this.#maxWrites = maxWrites;
    void this.#send();
  }

  /** Queues a write and returns its number, once it is on disk. The note comes back with its result. */
  put(key: string, ops: readonly Op[], { note = "", followUps }: { note?: string; followUps?: readonly FollowUp[] } = {}): number {
    if (this.#queue.count() >= this.#maxWrites) {
      throw new OutboxFull(`the outbox holds ${this.#maxWrites} writes`);
    }
    const number = this.#queue.last() + 1;
    this.#save({ number, write: content(key, ops, followUps), note });
    return number;
  }

  /** The number of the latest write, which tells whether a put that was killed took effect. */
  last(): number {
    return this.#queue.last();
  }

  /** Returns one write's result, when it has one. */
  async wait(number: number, { signal }: { signal?: AbortSignal } = {}): Promise<Settled> {
    for (;;) {
      const [entry] = this.#queue.select("number", number);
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
    return this.#queue.select("settled", 1, limit).map(settledOf);
  }

  forget(number: number): void {
    this.#queue.forget(number);
  }

  /** Stops sending. What is unsettled goes on when the file is next opened. */
  close(): void {
    this.#closing.abort();
    this.#client.close();
    this.#queue.close();
    this.#changes.emit("change");
  }

  #save(entry: Entry): void {
    this.#queue.save(entry);
    this.#changes.emit("change");
  }

  async #send(): Promise<void> {
    const { signal } = this.#closing;
    let pause = firstPause;
    while (!signal.aborted) {
      try {
        const [entry] = this.#queue.select("settled", 0);
        await (entry ? this.#deliver(entry, signal) : once(this.#changes, "change"));
        [this.trouble, pause] = [undefined, firstPause];
      } catch (error) {
        this.trouble = error as Error;
        await sleep(pause, undefined, { signal }).catch(() => {});
        pause = Math.min(2 * pause, maxPause);
      }
    }
  }

  async #deliver(entry: Entry, signal: AbortSignal): Promise<void> {
    if (!entry.id) {
      entry.id = await this.#client.newID(entry.write.key, { signal });
      this.#save(entry); // No copy leaves before its id is on disk.
    }
    const answer = await this.#client.retry(entry.id, entry.write.ops, { signal, followUps: entry.write.then });
    if (answer.outcome === "UNKNOWN") {
      throw new Unavailable(answer.cause, answer.reason);
    }
    if (answer.outcome === "NOT_APPLIED" && answer.cause === "NEVER_ARRIVED") {
      delete entry.id; // Nothing else allows a new id: any other refusal is a decision.
    } else {
      entry.outcome = answer;
    }
    this.#save(entry);
  }
}

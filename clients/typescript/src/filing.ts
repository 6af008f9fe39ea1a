// Drives an outbox's machine. Each step is one commit.

import { Dispatcher, sizeOf, type Put } from "./dispatcher.js";
import { nameIn, type Entry } from "./entry.js";
import { Damaged, InDoubt } from "./errors.js";
import type { Machine } from "./machine/machine.js";
import { millisecond, second, type Call, type Output, type Write } from "./machine/messages.js";
import { partKeysOf } from "./ops.js";
import { earlierDoubt, type Queue } from "./queue.js";
import type { Transport } from "./transport.js";

// After a commit has failed, the next try waits for so long, unless there is news.
const firstPause = 100 * millisecond;
const maxPause = 30 * second;

export interface FilePut extends Put {
  note: string;
  /** It gets the write's number once that is on disk. */
  resolve: (number: number) => void;
  reject: (error: unknown) => void;
}

/** A put that is in the next commit. */
type Taken = [put: FilePut, number: number];

export class Filing extends Dispatcher<FilePut> {
  /** The stream of each write that has no result on disk. The writes stay in the file, as they may be many and large. */
  readonly #unsettled = new Map<number, string>();
  /** The writes before a damaged one are still sent, and no others. */
  damage?: Damaged;
  #pause = 0;

  /** It tells of each entry that it has settled, and with none of a fault in the file. */
  constructor(
    name: string,
    transport: Transport,
    readonly queue: Queue,
    readonly tell: (settled?: Entry) => void,
  ) {
    super(name, transport);
    transport.recallCluster(queue.cluster);
    this.poke();
  }

  put(put: FilePut): void {
    this.waiting.push(put);
    this.poke();
  }

  /** Ends all the puts that wait, before it returns. */
  flush(): void {
    this.waiting.forEach((put) => (put.since = -Infinity));
    this.run();
  }

  /** Whether the file is sure to have the write, and no result for it. */
  isSending(number: number): boolean {
    return !this.closed && this.#pause === 0 && this.#unsettled.has(number);
  }

  protected hasWrites(): boolean {
    return this.#unsettled.size > 0;
  }

  protected step(now: number): number {
    const taken: Taken[] = [];
    try {
      const machine = this.withToken(this.machine ?? this.#load());
      const out = this.#commit(machine, now, taken);
      this.#pause = 0;
      this.noteTrouble(now, out, this.#hintFor(out));
      this.trouble ??= this.damage;
      taken.forEach(([put, number]) => put.resolve(number));
      out.calls.forEach((call) => this.#call(machine, call));
      return out.wakeAt;
    } catch (error) {
      this.#fail(error);
      taken.forEach(([put]) => put.reject(error));
      // The other saves go alone, as no put may use the room that was kept for those.
      return taken.length > 0 ? this.step(now) : now + this.#pause;
    }
  }

  /** After a commit that may have been made, the file may not tell yet. Then the waiting puts fail, and are in no doubt themselves. */
  #load(): Machine {
    const writes: Write[] = [];
    this.#unsettled.clear();
    try {
      for (const { number, write, state } of this.queue.unsettled()) {
        writes.push({ number, key: write.key, with: partKeysOf(write), size: sizeOf(write), state });
        this.#unsettled.set(number, state.stream);
      }
    } catch (error) {
      if (!(error instanceof Damaged)) {
        this.waiting.splice(0).forEach((put) => put.reject(earlierDoubt(error)));
        throw error;
      }
      this.damage = error;
      this.tell();
    }
    this.start(writes, this.queue.heard, this.queue.past);
    return this.machine!;
  }

  #commit(machine: Machine, now: number, taken: Taken[]): Output {
    const batch = this.queue.batch();
    this.takePuts(machine, now, (put) => {
      try {
        if (this.damage) {
          throw this.damage;
        }
        const number = batch.admit(put.write, put.note);
        machine.put(now, number, put.write.key, partKeysOf(put.write), put.size);
        taken.push([put, number]);
      } catch (error) {
        put.reject(error);
      }
    });
    const out = machine.step(now);
    [this.queue.heard, this.queue.past] = [machine.recorded, machine.past.text()];
    this.queue.cluster = this.transport.clusterToRemember();
    try {
      for (const entry of batch.commit(out.saves)) {
        if (entry.outcome) {
          this.#unsettled.delete(entry.number);
          this.tell(entry);
        } else {
          this.#unsettled.set(entry.number, entry.state.stream);
        }
      }
    } catch (error) {
      machine.unsaved();
      this.machine = error instanceof InDoubt || error instanceof Damaged ? undefined : machine;
      throw error;
    }
    return out;
  }

  #call(machine: Machine, call: Call): void {
    try {
      void this.call(machine, call, "items" in call ? this.queue.writes(call.items.map((item) => item.number)) : []);
    } catch (error) {
      this.#fail(error);
      this.machine = undefined; // The next step reads the file again, after the pause.
    }
  }

  #fail(error: unknown): void {
    this.trouble = error as Error;
    this.#pause = Math.min(Math.max(2 * this.#pause, firstPause), maxPause);
    this.tell();
  }

  /** A token for the device's new name can't send what its old one queued. */
  #hintFor({ trouble, troubled }: Output): string {
    if (!troubled) {
      return "";
    }
    const its = nameIn(this.#unsettled.get(troubled)!);
    const renamed = trouble?.cause === "FORBIDDEN" && its !== this.name;
    return renamed ? `write ${troubled} was queued under the name "${its}", and waits for a token that covers that name: ` : `write ${troubled} waits: `;
  }
}

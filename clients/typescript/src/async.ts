// A client's asynchronous writes: an outbox with no file. As it can have no copy to agree with, its claims need no node.

import { Dispatcher, sizeOf, type Put } from "./dispatcher.js";
import { QueueFull, Unavailable } from "./errors.js";
import { hasID, noState, type State } from "./machine/messages.js";
import { partKeysOf, type Content } from "./ops.js";
import { idOf, notSent, resultOf, type Outcome } from "./outcomes.js";
import type { Transport } from "./transport.js";
import type { Records, Ticket } from "./turns.js";
import type { Writer } from "./writer.js";

// A write takes one place, and one more for each so many bytes. As many places again are for those who found room together.
const placeBytes = 4096;
const places = 10_000;
const maxPlaces = 2 * places;
const closed = "the client is closed";
/** A wait for a plain write is trouble after so many microseconds. */
const patience = 10_000_000;

class Pool {
  taken = 0;
  /** What the last to ask for room was given, and what wakes the first who waits for it. */
  room = Promise.resolve();
  roomIsFree?: () => void;
}

interface AsyncPut extends Put {
  pool: Pool;
  ticket: Ticket;
  state: State;
  resolve: (outcome: Outcome) => void;
}

const placesOf = (size: number): number => 1 + Math.floor(size / placeBytes);

export class AsyncWriter extends Dispatcher<AsyncPut> {
  /** Those that the machine has, in the order of their numbers. */
  readonly #unsettled = new Map<number, AsyncPut>();
  readonly #writer: Writer;
  /** These wait for a plain write. They are older than all in `waiting`. */
  readonly #behind: AsyncPut[] = [];
  /** The second is for the other shards, once slow ones have filled the first. */
  readonly #pools = [new Pool(), new Pool()];
  #last = 0;

  constructor(name: string, transport: Transport, writer: Writer) {
    super(name, transport);
    this.#writer = writer;
    writer.turns.batches = this;
    this.start([]);
  }

  /** A full queue throws, and does not reject: a later write to the key must not be made before the caller knows. */
  write(write: Content): Promise<Outcome> {
    if (this.closed) {
      return Promise.resolve(notSent(closed));
    }
    const [size, pool] = [sizeOf(write), this.#poolFor(write)];
    if (pool.taken + placesOf(size) > maxPlaces) {
      throw new QueueFull("too many writes wait for their outcomes: await room() before each");
    }
    pool.taken += placesOf(size);
    this.poke();
    let resolve!: AsyncPut["resolve"];
    const outcome = new Promise<Outcome>((given) => (resolve = given));
    this.waiting.push({ write, size, pool, since: Infinity, ticket: this.#writer.turns.joinBatched(write, outcome), state: noState, resolve });
    return outcome;
  }

  /** Callers get room one by one, so that each makes its write before the next but a few are let in. */
  room(records?: Records): Promise<void> {
    const pool = this.#poolFor(records);
    const free = () => (this.closed || pool.taken < places ? undefined : new Promise<void>((resolve) => (pool.roomIsFree = resolve)));
    return (pool.room = pool.room.then(free));
  }

  #poolFor(records?: Records): Pool {
    const [pool, spare] = this.#pools;
    return records && pool.taken >= places && this.#writer.turns.avoidsSlowShard(records, this.machine?.slowShards() ?? []) ? spare : pool;
  }

  wake(): void {
    if (this.#behind.length > 0) {
      this.poke();
    }
  }

  close(): void {
    super.close();
    for (const { write, state, resolve } of [...this.#unsettled.values(), ...this.#behind.splice(0), ...this.waiting.splice(0)]) {
      resolve(hasID(state) ? { outcome: "UNKNOWN", id: idOf(write.key, state), cause: "TIMED_OUT", reason: closed } : notSent(closed));
    }
    this.#unsettled.clear();
    this.#pools.forEach((pool) => pool.roomIsFree?.());
  }

  protected hasWrites(): boolean {
    return this.#unsettled.size > 0 || this.#behind.length > 0;
  }

  protected step(now: number): number {
    const machine = this.withToken(this.machine!);
    this.waiting = this.#behind.splice(0).concat(this.waiting);
    let isBehind: ((ticket: Ticket) => boolean) | undefined;
    this.takePuts(machine, now, (put) => {
      if ((isBehind ??= this.#writer.gate())(put.ticket)) {
        this.#behind.push(put);
        return;
      }
      this.#unsettled.set(++this.#last, put);
      machine.put(now, this.#last, put.write.key, partKeysOf(put.write), put.size);
    });
    const out = machine.step(now);
    for (const { number, size, state, result } of out.saves) {
      const put = this.#unsettled.get(number)!;
      put.state = state;
      if (result) {
        this.#unsettled.delete(number);
        this.#writer.turns.endBatched(put.ticket);
        put.pool.taken -= placesOf(size);
        put.resolve(resultOf(put.write, state, result));
      }
    }
    for (const call of out.calls) {
      if (call.kind === "claim" || call.kind === "read") { // Each claim wins, and the record has nothing to tell.
        this.answer(machine, call, { answers: [{ outcome: "APPLIED" }] });
      } else {
        void this.call(machine, call, "items" in call ? call.items.map((item) => this.#unsettled.get(item.number)!.write) : []);
      }
    }
    this.#pools.filter((pool) => pool.taken < places).forEach((pool) => pool.roomIsFree?.());
    this.noteTrouble(now, out);
    if (now - (this.#behind[0]?.since ?? now) > patience) {
      this.trouble ??= new Unavailable("WAITING", "an earlier plain write to the shard has no outcome yet");
    }
    return out.wakeAt;
  }
}

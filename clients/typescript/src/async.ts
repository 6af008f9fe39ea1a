// A client's asynchronous writes: an outbox with no file. As it can have no copy to agree with, its claims need no node.

import { Dispatcher, sizeOf, type Put } from "./dispatcher.js";
import { QueueFull } from "./errors.js";
import { hasID, noState, type State } from "./machine/messages.js";
import type { Content } from "./ops.js";
import { idOf, notSent, resultOf, type Outcome } from "./outcomes.js";
import type { Transport } from "./transport.js";

// A write takes one place, and one more for each so many bytes. As many places again are for those who found room together.
const placeBytes = 4096;
const places = 10_000;
const maxPlaces = 2 * places;
const closed = "the client is closed";

interface AsyncPut extends Put {
  state: State;
  resolve: (outcome: Outcome) => void;
}

const placesOf = (size: number): number => 1 + Math.floor(size / placeBytes);

export class AsyncWriter extends Dispatcher<AsyncPut> {
  /** Those that the machine has, in the order of their numbers. */
  readonly #unsettled = new Map<number, AsyncPut>();
  readonly #wantRoom: (() => void)[] = [];
  #last = 0;
  #taken = 0;

  constructor(name: string, transport: Transport) {
    super(name, transport);
    this.start([]);
  }

  /** A full queue throws, and does not reject: a later write to the key must not be made before the caller knows. */
  write(write: Content): Promise<Outcome> {
    if (this.closed) {
      return Promise.resolve(notSent(closed));
    }
    const size = sizeOf(write);
    if (this.#taken + placesOf(size) > maxPlaces) {
      throw new QueueFull("too many writes wait for their outcomes: await room() before each");
    }
    this.#taken += placesOf(size);
    this.poke();
    return new Promise((resolve) => this.waiting.push({ write, size, since: Infinity, state: noState, resolve }));
  }

  room(): Promise<void> {
    const free = this.closed || (this.#taken < places && this.#wantRoom.length === 0);
    return free ? Promise.resolve() : new Promise((resolve) => this.#wantRoom.push(resolve));
  }

  close(): void {
    super.close();
    for (const { write, state, resolve } of [...this.#unsettled.values(), ...this.waiting.splice(0)]) {
      resolve(hasID(state) ? { outcome: "UNKNOWN", id: idOf(write.key, state), cause: "TIMED_OUT", reason: closed } : notSent(closed));
    }
    this.#unsettled.clear();
    this.#wantRoom.splice(0).forEach((resolve) => resolve());
  }

  protected hasWrites(): boolean {
    return this.#unsettled.size > 0;
  }

  protected step(now: number): number {
    const machine = this.withToken(this.machine!);
    this.takePuts(machine, now, (put) => {
      this.#unsettled.set(++this.#last, put);
      machine.put(now, this.#last, put.write.key, put.size);
    });
    const out = machine.step(now);
    for (const { number, key, size, state, result } of out.saves) {
      const put = this.#unsettled.get(number)!;
      put.state = state;
      if (result) {
        this.#unsettled.delete(number);
        this.#taken -= placesOf(size);
        put.resolve(resultOf(key, state, result));
      }
    }
    for (const call of out.calls) {
      if (call.kind === "claim" || call.kind === "read") { // Each claim wins, and the record has nothing to tell.
        this.answer(machine, call, { answers: [{ outcome: "APPLIED" }] });
      } else {
        void this.call(machine, call, "items" in call ? call.items.map((item) => this.#unsettled.get(item.number)!.write) : []);
      }
    }
    if (this.#taken < places) {
      this.#wantRoom.splice(0).forEach((resolve) => resolve());
    }
    this.noteTrouble(now, out);
    return out.wakeAt;
  }
}

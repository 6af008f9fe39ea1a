// Drives a machine, by the loop in clients/conformance/transcripts/README.md. Times are in microseconds.

import { randomInt } from "node:crypto";

import { micros } from "./clock.js";
import { replyOf, requestOf } from "./courier.js";
import { Unavailable } from "./errors.js";
import { Machine, putWait } from "./machine/machine.js";
import { second, type Call, type Output, type Reply, type Write } from "./machine/messages.js";
import type { Content } from "./ops.js";
import type { Transport } from "./transport.js";
import { newTag } from "./writer.js";

const maxInFlight = 1000;
/** No wait is longer, as none counts the time for which the device sleeps. */
const tick = second;
/** Silence is trouble after so long. */
const networkPatience = 30 * second;

/** A write on its way to the machine. */
export interface Put {
  write: Content;
  size: number;
  /** It is Infinity until the next step, as the clock is slow to read. */
  since: number;
}

export const sizeOf = (write: Content): number => Buffer.byteLength(JSON.stringify(write));

/** Whatever has gathered in a turn of the event loop goes into one step. A subclass keeps the writes. */
export abstract class Dispatcher<P extends Put> {
  /** Why writes are not going out, if they are not. */
  trouble?: Error;
  protected machine?: Machine;
  protected waiting: P[] = [];
  protected closed = false;
  #token?: string;
  #soon?: NodeJS.Immediate;
  #later?: NodeJS.Timeout;
  /** Why the last call had no answer, and when one last had, or no write waited. */
  #silence?: Unavailable;
  #wellAt = micros();

  constructor(
    protected readonly name: string,
    readonly transport: Transport,
  ) {}

  /** Makes one step, and returns when the next is due, or 0. */
  protected abstract step(now: number): number;

  protected abstract hasWrites(): boolean;

  close(): void {
    [this.closed, this.trouble] = [true, undefined];
    clearImmediate(this.#soon);
    clearTimeout(this.#later);
  }

  protected start(writes: readonly Write[], heard = 0, past?: string): void {
    const epoch = 1000 * Date.now() - micros();
    this.machine = new Machine({ name: this.name, maxInFlight, jitter: randomInt(750, 1251), epoch, heard, past, tag: newTag }, writes);
    this.#token = undefined;
  }

  protected poke(): void {
    if (!this.closed) {
      this.#soon ??= setImmediate(() => this.run());
    }
  }

  /** An idle one sets no timer, so that the program can end. */
  protected run(): void {
    clearImmediate(this.#soon);
    clearTimeout(this.#later);
    this.#soon = undefined;
    const now = micros();
    this.waiting.forEach((put) => (put.since = Math.min(put.since, now)));
    // A backup keeps the order only if no id is earlier than a time that a plain call was told.
    this.machine?.raiseHigh(Number(this.transport.clock.highest()));
    const wakeAt = Math.min(this.step(now) || Infinity, (this.waiting[0]?.since ?? Infinity) + putWait);
    if (wakeAt < Infinity || this.hasWrites()) {
      this.#later = setTimeout(() => this.run(), Math.max(Math.min(wakeAt - micros(), tick), 0) / 1000);
    }
  }

  /** Returns the machine, which then knows the present token. */
  protected withToken(machine: Machine): Machine {
    const { token } = this.transport;
    if (this.#token !== token.value) {
      this.#token = token.value;
      machine.token(...token.times());
    }
    return machine;
  }

  /** Gives the waiting puts to take, in turn, up to the first that had better wait. */
  protected takePuts(machine: Machine, now: number, take: (put: P) => void): void {
    let count = 0;
    for (const put of this.waiting) {
      if (now - put.since < putWait && machine.shouldWait(now, put.write.key)) {
        break;
      }
      take(put);
      count++;
    }
    this.waiting.splice(0, count);
  }

  /** The writes are those of the call's items. */
  protected async call(machine: Machine, call: Call, writes: readonly Content[]): Promise<void> {
    const { token } = this.transport;
    const shown = token.value;
    const response = await this.transport.once(...requestOf(call, writes));
    const { outcome, cause, reason } = response.body;
    this.#silence = outcome === "UNKNOWN" ? new Unavailable(cause, reason) : undefined;
    this.answer(machine, call, replyOf(call, response));
    if (cause === "UNAUTHENTICATED" && !this.closed) {
      await token.renewSparingly(shown, this.transport.closed);
      this.poke();
    } else if (response.status === 200 && call.kind !== "greet") {
      token.noteTaken();
    }
  }

  /** A machine that has been replaced meanwhile hears it in vain. */
  protected answer(machine: Machine, call: Call, reply?: Reply): void {
    machine.answered(micros(), call.id, reply);
    this.poke();
  }

  /** The hint goes before the node's reason. */
  protected noteTrouble(now: number, { trouble }: Output, hint = ""): void {
    this.#wellAt = this.#silence && this.hasWrites() ? this.#wellAt : now;
    if (trouble) {
      const unrenewed = trouble.cause === "UNAUTHENTICATED" && this.transport.token.failure;
      this.trouble = new Unavailable(trouble.cause ?? "", hint + (unrenewed || trouble.reason));
    } else {
      this.trouble = now - this.#wellAt > networkPatience ? this.#silence : undefined;
    }
  }
}

// Calls take turns, first come, first served.

import { Unavailable } from "./errors.js";
import { until, withAny } from "./signals.js";

export interface Place {
  /** Comes with the caller's signal, with a close, or when the write is dropped. */
  readonly signal: AbortSignal;
  /** Returns when the call has the turn. */
  wait(): Promise<void>;
  /** Ends the writes to its key that wait behind one that was not sent. */
  dropLater(): void;
}

interface Call {
  /** The key of a new write. */
  key?: string;
  stop: AbortController;
  wake: () => void;
  dropped: boolean;
  ended: Promise<void>;
}

function signalled(): [Promise<void>, () => void] {
  let resolve!: () => void;
  return [new Promise<void>((given) => (resolve = given)), resolve];
}

export class Turns {
  readonly #line: Call[] = [];

  constructor(readonly closed: AbortSignal) {}

  /** Puts a call in the line, before it returns. */
  join<T>(key: string | undefined, signal: AbortSignal, work: (place: Place) => Promise<T>): Promise<T> {
    return withAny([signal, this.closed], async (stop) => {
      const [[woken, wake], [ended, end]] = [signalled(), signalled()];
      const call: Call = { key, stop, wake, dropped: false, ended };
      this.#line.push(call);
      this.#line[0].wake();
      try {
        return await work({ signal: stop.signal, wait: () => this.#wait(call, woken), dropLater: () => this.#dropLater(call) });
      } finally {
        // Writes to a key that give up together end in order, so that each caller may issue its own again.
        const ahead = this.#line.slice(0, this.#line.indexOf(call));
        await ahead.reverse().find((other) => other.key === key && other.stop.signal.aborted)?.ended;
        this.#line.splice(this.#line.indexOf(call), 1);
        this.#line[0]?.wake();
        end();
      }
    });
  }

  async #wait(call: Call, woken: Promise<void>): Promise<void> {
    await until(woken, call.stop.signal);
    if (call.dropped) {
      throw new Unavailable("TIMED_OUT", "an earlier write to this key was not sent, and this one would have overtaken it");
    }
    if (call.stop.signal.aborted) {
      throw new Unavailable("TIMED_OUT", "the call was aborted before its turn, or the client is closed");
    }
  }

  #dropLater(call: Call): void {
    if (!call.dropped) { // Else those that came since are issued again, in order.
      for (const later of this.#line.slice(this.#line.indexOf(call)).filter(({ key }) => key === call.key)) {
        later.dropped = true;
        later.stop.abort();
      }
    }
  }
}

// The calls that a program may make in any number take turns at a few connections.

import { until } from "./signals.js";

export class Line {
  readonly #placed = new Set<() => void>();
  #waiting = new Set<() => void>();

  constructor(public places: number) {}

  hasRoom(): boolean {
    return this.#placed.size < this.places;
  }

  /** Does work once it has a place, unless the signal comes first. With ahead, it passes those that wait. */
  async inPlace(signal: AbortSignal, work: () => Promise<void>, ahead: boolean = false): Promise<void> {
    let call!: () => void;
    const placed = new Promise<void>((resolve) => (call = resolve));
    this.#waiting = ahead ? new Set([call, ...this.#waiting]) : this.#waiting.add(call);
    this.#admit();
    try {
      await until(placed, signal);
      if (!signal.aborted) {
        await work();
      }
    } finally {
      this.#waiting.delete(call);
      this.#placed.delete(call);
      this.#admit();
    }
  }

  #admit(): void {
    for (const call of this.#waiting) {
      if (!this.hasRoom()) {
        return;
      }
      this.#waiting.delete(call);
      this.#placed.add(call);
      call();
    }
  }
}

// Cluster time. The device's wall clock is never read, as it may be wrong by days.

import os from "node:os";

/** A sample of cluster time is used for this many milliseconds. */
export const freshFor = 1000;

/** Milliseconds on a clock that is never set, and counts through sleep as performance.now does not. */
export function uptime(): number {
  return os.uptime() * 1000;
}

let slept = -Infinity;

/** That clock in microseconds. Uptime is too coarse for those, so it only tells how far performance.now has fallen behind. */
export function micros(): number {
  const [coarse, fine] = [uptime(), performance.now()];
  slept = Math.max(slept, coarse - fine);
  return Math.floor(1000 * (fine + slept));
}

export class ClusterClock {
  /** It names the cluster and its latest recovery, and goes with each new id. */
  lineage = "";
  #now = 0n;
  #asked = -Infinity;
  #heard = 0;
  /** The highest time that was told, unless the time has since stepped back by more than clocks can leap. */
  #highest = 0n;
  /** The default stands until a node has told it, as a gateway may drop that header. */
  #window = 900;

  /** Takes the time from the answer to a request that was sent at the given uptime. */
  hear(now: bigint, asked: number, window = 0, lineage = ""): void {
    this.#window = window || this.#window;
    if (now > this.#now || (now > 0n && asked >= this.#asked)) {
      this.stayAbove(now);
      this.lineage = lineage || this.lineage;
      [this.#now, this.#asked, this.#heard] = [now, asked, performance.now()];
    }
  }

  /** Takes a time that was told to any call, so that no later id is earlier. */
  stayAbove(now: bigint): void {
    const [behind, maxLeap] = [Number(this.#highest - now), 1e6 * (5 + this.#window / 30)];
    this.#highest = now === 0n || (behind > 0 && behind < maxLeap) ? this.#highest : now;
  }

  highest(): bigint {
    return this.#highest;
  }

  /** Counted from the request, as its answer may have lain in the socket while the device slept. */
  age(): number {
    return uptime() - this.#asked;
  }

  /** Microseconds since 1970. It runs a little slow, so that it is never ahead of the cluster. */
  now(): bigint {
    // Uptime is too coarse for this on some systems.
    return this.#now + BigInt(Math.floor(980 * (performance.now() - this.#heard)));
  }

  /** The time for a new id. A backup keeps the order only if none is earlier than a time that was told. */
  seq(): bigint {
    const now = this.now();
    return now > this.#highest ? now : this.#highest;
  }

  /** Whether seq is surely over 5 s ahead of the time for a new id. That takes a step back. */
  farAhead(seq: bigint): boolean {
    return Number(seq - this.#highest) > 1000 * (this.age() + 5000);
  }
}

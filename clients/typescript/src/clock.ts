// Cluster time. The device's wall clock is never read, as it may be wrong by days.

import os from "node:os";

/** A sample of cluster time is used for this many milliseconds. */
export const freshFor = 1000;

/** Milliseconds on a clock that is never set, and counts through sleep as performance.now does not. */
export function uptime(): number {
  return os.uptime() * 1000;
}

export class ClusterClock {
  #now = 0n;
  #asked = -Infinity;
  #heard = 0;

  /** Takes the time from the answer to a request that was sent at the given uptime. */
  hear(now: bigint, asked: number): void {
    const behind = this.#now - now;
    if (behind < 0n || (now > 0n && asked >= this.#asked)) {
      // Nodes differ, by seconds if a clock has leapt, and a backup keeps the order only if no seq is earlier than a time that was told.
      [this.#now, this.#asked, this.#heard] = [behind > 0n && behind < 5_000_000n ? this.#now : now, asked, performance.now()];
    }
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

  /** Whether a write would surely wait over 5 s for cluster time to reach seq. That takes a step back. */
  farAhead(seq: bigint): boolean {
    return Number(seq - this.#now) > 1000 * (this.age() + 5000);
  }
}

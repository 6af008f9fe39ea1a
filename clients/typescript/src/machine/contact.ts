// What the machine knows of the cluster. Nothing but a greeting is sent while it is out of touch.

import type { Flight } from "./flight.js";
import { divide, second, type Answer, type Reply } from "./messages.js";

// For so long an answer shows that the cluster is in reach, counted from its request: the device may have
// slept while the answer lay in a socket. It doubles on a link that is too slow for that.
const firstPatience = 5 * second;
const maxPatience = 80 * second;
/** A token's last moments are so long, or a quarter of its life, and a second more. An id that is made then may find the token ended. */
const lastMoments = 5 * second;

export abstract class Contact {
  now = 0;
  /** A greeting was answered, and no silence, refused token or other lineage has come since. */
  greeted = false;
  shards = 1;
  window = 0;
  lineage = "";
  writable = false;
  /** The shards that the greeting called stuck, until they answer. A recovery would end their writes' ids as LOST, so those get none. */
  dead = new Set<number>();
  /** The highest seq that this opening has given or taken, or time that it was told. */
  high = 0;
  /** Calls up to this one had an earlier token. */
  tokenCall = 0;
  tokenEnds = 0;
  greeting?: Flight;
  /** A put waits for a greeting. */
  wanted = false;
  // The greetings in a row that failed, and why, if a node said so.
  missed = 0;
  refusal?: Answer;
  greetAt = 0;

  // A node read clusterTime between askedAt and heardAt.
  #clusterTime = 0;
  #askedAt = 0;
  #heardAt = 0;
  #patience = firstPatience;
  #tokenFades = 0;

  inTouch(): boolean {
    return this.greeted && this.now - this.#askedAt <= this.#patience;
  }

  /** With latest, it bounds cluster time, which is steered by up to 1%. */
  earliest(): number {
    return this.#clusterTime + this.now - this.#heardAt - divide(this.now - this.#heardAt, 50);
  }

  latest(): number {
    return this.#clusterTime + this.now - this.#askedAt;
  }

  grace(): number {
    return divide(this.window, 15);
  }

  /** Whether cluster time has stepped back since seq was made. A new id need not be above such a one. */
  farAhead(seq: number): boolean {
    return seq > this.latest() + 5 * second + divide(this.window, 30);
  }

  /** Returns seq, or what follows other if that is no lower. */
  above(seq: number, other: number): number {
    return other < seq || this.farAhead(other) ? seq : other + 1;
  }

  nextSeq(): number {
    return this.above(this.earliest(), this.high);
  }

  raiseHigh(seq: number): void {
    if (this.farAhead(this.high) || (seq > this.high && !this.farAhead(seq))) {
      this.high = seq;
    }
  }

  inLastMoments(): boolean {
    return this.latest() >= this.#tokenFades && this.#clusterTime < this.tokenEnds;
  }

  protected noteTokenTimes(issued: number, expires: number): void {
    this.#tokenFades = expires && expires - Math.min(lastMoments, divide(Math.max(expires - issued, 0), 4));
    this.tokenEnds = expires && expires + second;
  }

  /** Returns whether the greeting was in time. A late answer may have outlasted a sleep. Only the next one is allowed longer. */
  protected adaptPatience(took: number): boolean {
    const inTime = took <= this.#patience;
    if (took > this.#patience / 2) {
      this.#patience = Math.min(2 * this.#patience, maxPatience);
    } else if (took <= firstPatience / 2) {
      this.#patience = firstPatience;
    }
    return inTime;
  }

  /** Takes the time from a reply that was no refusal. */
  protected heard(f: Flight, r: Reply): void {
    if (r.lineage && r.lineage !== this.lineage) {
      this.greeted = false;
    } else if (r.now) {
      if (f.sentAt >= this.#askedAt) {
        [this.#clusterTime, this.#askedAt, this.#heardAt] = [r.now, f.sentAt, this.now];
      }
      this.noteStepBack();
      this.raiseHigh(r.now);
    }
  }

  protected abstract noteStepBack(): void;
}

// Which address to use: the nearest that serves. clients/conformance/rules/nearest-node.md has the rules. Times are in milliseconds.

import { uptime } from "./clock.js";

/** A round trip within a region. Nothing could be enough nearer to be worth a handshake. */
const near = 3;
// Surveys are so far apart at first, and ever further up to the last. All are spread by half either way.
const firstWait = 1000;
const lastWait = 20_000;
const distancesLast = 3_600_000;
// Trouble counts for its own address for long, and for a little while for all that are as far away.
const troubleLasts = 600_000;
const sharedTroubleLasts = 30_000;
const maxSurveyed = 12;
/** A busy moment at either end makes a node seem far. So a distance is in doubt until so many surveys have measured it. */
const measurements = 3;

const nearer = (one: number, other: number): boolean => (one * 9) / 8 + near < other;
const spread = (wait: number): number => wait * (0.5 + Math.random());

interface Address {
  readonly index: number;
  distance: number;
  measured: number;
  troubledAt: number;
  avoidedFor: number;
}

const inDoubt = ({ measured }: Address): boolean => measured < measurements;

export class Compass {
  readonly #addresses: Address[];
  #surveyAt = Infinity;
  #forgetAt = 0;
  #wait = firstWait;
  // The address that a survey last chose, and when. If it fails soon after, it is avoided for ever longer.
  #chosen?: Address;
  #chosenAt = 0;

  constructor(addresses: number) {
    this.#addresses = Array.from({ length: addresses }, (_, index) => ({ index, distance: Infinity, measured: 0, troubledAt: -Infinity, avoidedFor: 0 }));
  }

  /** Returns the address to go on to. */
  after(index: number): number {
    const [all, failed, now] = [this.#addresses, this.#addresses[index], uptime()];
    const relapsed = failed === this.#chosen && now - this.#chosenAt < sharedTroubleLasts;
    [failed.troubledAt, failed.avoidedFor] = [now, relapsed ? Math.min(Math.max(2 * failed.avoidedFor, lastWait), troubleLasts) : 0];
    [this.#wait, this.#surveyAt] = [firstWait, Infinity];
    const lately = all.filter(({ troubledAt }) => now - troubledAt < sharedTroubleLasts);
    const ranked = all.filter((address) => address !== failed).map(({ index, distance, troubledAt }) => {
      const alike = lately.filter((other) => distance < Infinity && !nearer(distance, other.distance) && !nearer(other.distance, distance));
      const further = all.some((other) => other !== failed && nearer(other.distance, distance));
      return { index, troubledAt: Math.max(troubledAt, now - troubleLasts), suspect: Number(alike.length > 1), distance: further ? distance : 0 };
    });
    return ranked.sort((a, b) => a.troubledAt - b.troubledAt || a.suspect - b.suspect || a.distance - b.distance || 0)[0]?.index ?? index;
  }

  /** Returns the next address that is ready, which may be this one. A gateway may pass on no probe, and then any must do. */
  async scout(here: number, measure: (index: number) => Promise<number>): Promise<number> {
    const first = this.after(here);
    for (let [there, left] = [first, Math.min(this.#addresses.length, maxSurveyed)]; left > 0; left--, there = this.after(there)) {
      if ((await measure(there)) < Infinity) {
        return there;
      }
    }
    return first;
  }

  /** Follows a node's answer, and says whether to begin a survey. */
  isDue(): boolean {
    if (this.#surveyAt === Infinity) {
      this.#putOff();
    }
    return this.#addresses.length > 1 && uptime() >= this.#surveyAt;
  }

  /** Returns the address to use. measure gives a round trip, or Infinity for a node that is not ready. */
  async survey(index: number, measure: (index: number) => Promise<number>): Promise<number> {
    const here = this.#addresses[index];
    let [best, again] = [here, false];
    if (uptime() >= this.#forgetAt) {
      this.#addresses.forEach((address) => ([address.distance, address.measured] = [Infinity, 0]));
      this.#forgetAt = uptime() + spread(distancesLast);
    }
    this.#surveyAt = this.#forgetAt;
    if (here.distance === Infinity || (here.distance >= near && inDoubt(here))) {
      here.distance = Math.min(here.distance, await measure(index));
      here.measured++;
      again = inDoubt(here);
    }
    for (const other of [...this.#addresses].sort((a, b) => a.distance - b.distance || 0).slice(0, maxSurveyed)) {
      if (best.distance < near || other === here || (!inDoubt(other) && other.distance < Infinity && !nearer(other.distance, best.distance))) {
        continue;
      }
      const took = uptime() >= other.troubledAt + other.avoidedFor ? await measure(other.index) : Infinity;
      other.distance = Math.min(other.distance, took);
      other.measured += Number(took < Infinity);
      again ||= took === Infinity || inDoubt(other);
      if (took < Infinity && nearer(other.distance, best.distance)) {
        best = other;
      }
    }
    if (best !== here) {
      [this.#chosen, this.#chosenAt, best.troubledAt] = [best, uptime(), -Infinity];
    }
    if (best.distance === Infinity && !inDoubt(here)) { // A gateway may pass on no probe.
      this.#surveyAt = uptime() + troubleLasts;
    } else if (again && best.distance >= near) {
      this.#putOff();
    }
    return best.index;
  }

  /** Follows a survey whose choice came too late to be used. */
  lookAgain(): void {
    this.#surveyAt = Infinity;
  }

  #putOff(): void {
    [this.#surveyAt, this.#wait] = [uptime() + spread(this.#wait), Math.min(2 * this.#wait, lastWait)];
  }
}

// Farewells. Under each new lineage the file says which writes have ended, so that no older copy sends one behind a later write.

import type { Claim } from "./event.js";
import { Stream, type Entry, type Lane } from "./lane.js";
import type { Machine } from "./machine.js";
import type { Answer } from "./messages.js";
import { maxItems } from "./send.js";

/** It bounds the streams that the file remembers. */
const maxPast = 16;
/** After so many failed calls, or once its shard is stuck, a farewell is left to the next opening or the next lineage. */
export const maxMisses = 8;

/** What the machine knows of the writes that have ended. */
export class Past {
  /** Their streams, the latest last. */
  ended: Stream[];
  /** The lineage in which the records lack no farewell. */
  #toldUnder: string;
  /** The lineage that the misses count for. A new token starts that count anew. */
  tellingUnder = "";
  /** The last lineage in which a shard was found fenced. Writes then wait for no farewell, and cancels stand in for those. */
  fencedUnder = "";

  constructor(readonly m: Machine) {
    const [toldUnder, ...words] = (m.config.past ?? "").split(",");
    this.#toldUnder = toldUnder;
    this.ended = words.map((word) => {
      const [tag, through] = word.split(":");
      return Object.assign(new Stream(m.streamPrefix() + tag), { through: Number(through) });
    });
  }

  /** It has no blank and no "@". The driver saves it with each commit. */
  text(): string {
    const [lineage] = this.#toldUnder.split(/[^\w-]/); // A gateway might tell one that would damage the file.
    return [lineage, ...this.ended.map((s) => `${s.name.slice(this.m.streamPrefix().length)}:${s.through}`)].join(",");
  }

  /** This is for a write that has ended. */
  remember({ stream: s, number, answeredUnder }: Entry): void {
    if (this.m.config.past === undefined || !s.name.startsWith(this.m.streamPrefix())) {
      return;
    }
    if (this.ended.length === 0) {
      this.#toldUnder = answeredUnder || this.m.lineage;
    }
    s.through = Math.max(s.through, number);
    if (!this.ended.includes(s)) {
      [this.ended, s.misses] = [[...this.ended, s].slice(-maxPast), 0];
    }
  }

  /** Returns the streams whose farewells must come before the next write. */
  owed(): Stream[] {
    const { lineage } = this.m;
    if (this.#toldUnder === lineage) {
      return [];
    }
    if (this.tellingUnder !== lineage) {
      this.tellingUnder = lineage;
      this.ended.forEach((s) => (s.misses = s.retryAt = s.toldBelow = 0));
    }
    const untold = this.ended.filter((s) => s.toldUnder !== lineage);
    if (untold.length === 0) {
      this.#toldUnder = lineage;
    }
    return untold.filter((s) => s.misses < maxMisses);
  }

  /** This is for an answer that has settled nothing. Farewells are tried for as long as any shard is fenced. */
  noteFence(a?: Answer): void {
    if (a?.cause === "RESTORING") {
      this.fencedUnder = this.m.lineage;
      this.ended.forEach((s) => (s.misses = 0));
    }
  }

  /** A stream whose farewell is not yet made, and which needs a cancel in the lane's shard. That would be a false sign of its unsent writes there. */
  owedCancel(l: Lane): Stream | undefined {
    const { lineage, own } = this.m;
    const isOverdue = (s: Stream): boolean => s.toldUnder !== lineage && (this.fencedUnder === lineage || s.misses >= maxMisses);
    if (this.#toldUnder === lineage) {
      return undefined;
    }
    return this.ended.find((s) => isOverdue(s) && s.cancelledIn.get(l.shard) !== lineage && s !== own && l.writes.every((e) => e.stream !== s));
  }

  /** It lists the stream's unsettled writes up to the last that has ended, and then the number after that. */
  farewell(s: Stream): Omit<Claim, "tag"> {
    const open = [...this.m.entries.values()].filter((e) => e.stream === s && e.number > s.toldBelow && e.number < s.through).map((e) => e.number);
    const numbers = [s.toldBelow, ...open, s.through + 1].filter(Boolean).sort((a, b) => a - b).slice(0, maxItems);
    return { seq: this.m.nextSeq(), lineage: this.m.lineage, numbers, farewell: true, continued: s.toldBelow !== 0 };
  }

  /** Leaves the stream untold if a long backlog has filled the farewell. */
  farewellMade(s: Stream, { numbers, lineage }: Claim): void {
    if (numbers.length < maxItems || numbers[maxItems - 1] > s.through) {
      s.toldUnder = lineage;
    } else if (lineage === this.m.lineage) {
      [s.toldBelow, s.misses] = [numbers[maxItems - 1], 0];
    }
  }

  /** Gives up the writes that have ended in another copy of the file. One that has an id still gets that id's result. */
  heed(s: Stream, numbers: number[], above: number): void {
    const listed = new Set(numbers);
    for (const e of this.m.entries.values()) {
      e.givenUp ||= e.stream === s && e.number > above && e.number < numbers[numbers.length - 1] && !listed.has(e.number);
    }
  }
}

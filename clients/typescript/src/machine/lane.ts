// The unsettled writes, and what they are grouped by.

import { type Answer, divide, type Floor, hasID, type Item, type State, type Write } from "./messages.js";

/** A large write counts as many small ones, so that a bound on writes is one on bytes too. */
const weightBytes = 512;

/** What is known of one record of claims. It starts out empty: if that is wrong, the first claim fails. */
export class Stream {
  claims = 0;
  /** The random value of the latest claim. A count alone would not do, as a restore repeats it. */
  last = "";
  /** The record must be read before it is relied on. */
  stale = false;
  busy = false;
  claimedAt = 0;
  failures = 0;
  retryAt = 0;
  trouble?: Answer;
  /** The floor of a new write, by shard. It is kept only while the stream takes new writes. */
  readonly floors = new Map<number, Floor>();
  // The highest number of its writes that have ended, the lineage of this opening's last farewell, and a count of failed calls.
  through = 0;
  toldUnder = "";
  misses = 0;
  /** It is where its next farewell goes on, if the last had no room for all, or 0. */
  toldBelow = 0;
  /** By shard, the lineage of the cancel that stands in for its farewell. */
  readonly cancelledIn = new Map<number, string>();

  constructor(readonly name: string) {}

  known(): boolean {
    return !this.stale && !this.busy;
  }
}

/** An unsettled write, with what a restart may forget. */
export class Entry implements Write {
  readonly number: number;
  readonly key: string;
  readonly with?: readonly string[];
  readonly size: number;
  readonly state: State;
  readonly weight: number;
  // The shard of its key, and the other shards that its parts are in.
  home = 0;
  visits: readonly number[] = [];
  /** Its put is not yet known to be on disk. */
  isNew = false;
  /** A claim for it is under way. */
  claimed = false;
  // The last id that its stream's record is known to have for it.
  listedSeq = 0;
  listedLineage = "";
  /** The record forbids it any further id. */
  givenUp = false;
  /** The lineage under which its former id is known to have no result. */
  absentUnder?: string;
  /** A node would not take it in a look-up. */
  undoubted = false;
  // These are about its present id: the last word, and a refusal of the write, which a cancel must bear out.
  answer?: Answer;
  invalid?: Answer;
  expired = false;
  /** That cancel has left a record. */
  cancelled = false;
  /** The lineage at its answer. A device that is out of touch settles the write later, perhaps under another. */
  answeredUnder = "";
  /** One more copy may tell what a look-up could not: that a cancel was of an invalid write, or the values of its parts. */
  resend = false;
  /** The look-ups that were passed over for those values. */
  resends = 0;
  result?: Answer;

  constructor(write: Write, readonly stream: Stream) {
    this.number = write.number;
    this.key = write.key;
    this.with = write.with;
    this.size = write.size;
    this.state = { ...write.state, stream: stream.name };
    this.weight = 1 + divide(write.size, weightBytes);
  }

  hasID(): boolean {
    return hasID(this.state);
  }

  /** Whether the record has an id for it that it has not taken. */
  isListed(): boolean {
    return this.listedSeq !== 0 && this.listedSeq !== this.state.seq;
  }

  item(after: number): Item {
    const { client, stream, seq, lineage } = this.state;
    return { number: this.number, client: client || stream, seq, lineage, after };
  }
}

/** What a lane has learnt by a look-up above a floor, which any later record of the stream shows in. */
export interface Search {
  /** There is none while the look-up is of the first write's former id. */
  stream?: Stream;
  floor?: number;
  lineage?: string;
  done?: boolean;
  found?: boolean;
  // These are from an answer that showed no sign.
  keptFrom?: number;
  claimsLost?: number;
  /** The time above which a second look-up is made. Only such a look-up finds a sign of a folded stream. */
  again?: number;
  /** The id of another lineage that a search without a sign has relied on. It is looked up last. */
  relied?: Floor;
}

/** One shard's unsettled writes, in order. It has at most one call under way, and only its first stream's writes get ids. */
export class Lane {
  writes: Entry[] = [];
  busy = false;
  late = false;
  // Its calls in a row that settled nothing, with an answer and without.
  failures = 0;
  silences = 0;
  retryAt = 0;
  /** Its ids may stay unanswered for long, so they do not count against the limit. */
  stuck = false;
  trouble?: Answer;
  search: Search = {};
  /** The writes that end as EXPIRED once the record says so. */
  givingUp: Entry[] = [];

  constructor(readonly shard: number) {}

  /** The writes at the front that have ids. */
  ids(): Entry[] {
    const end = this.writes.findIndex((e) => !e.hasID() || e.stream !== this.writes[0].stream);
    return this.writes.slice(0, end < 0 ? undefined : end);
  }

  unanswered(): Entry[] {
    return this.ids().filter((e) => !e.answer);
  }

  /** Such lanes are sent apart, so that they hold up no others, and get no more ids. */
  inTrouble(): boolean {
    return this.failures > 0 || this.silences > 1;
  }

  /** A short fault does not count. It may be the start of a disaster, which each further id would have to get through. */
  isSlow(): boolean {
    return this.failures > 2;
  }

  recover(): void {
    this.failures = this.silences = this.retryAt = 0;
    this.stuck = false;
    this.trouble = undefined;
  }
}

export const weightOf = (entries: readonly Entry[]): number => entries.reduce((sum, e) => sum + e.weight, 0);
export const byNumber = (a: Entry, b: Entry): number => a.number - b.number;

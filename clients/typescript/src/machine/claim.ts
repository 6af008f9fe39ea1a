// A write that was saved without an id gets it by a conditional write to its stream's record, which only one copy of the file can win.

import { claimOf, eventOf, type Claim } from "./event.js";
import type { Flight } from "./flight.js";
import { aboveId, unusedSeq } from "./floor.js";
import { byNumber, weightOf, type Entry, type Lane, type Stream } from "./lane.js";
import { spareFor } from "./late.js";
import { cleared } from "./lookback.js";
import type { Machine } from "./machine.js";
import { divide, type Answer, type Reply } from "./messages.js";
import { wouldCross } from "./parts.js";
import { maxMisses } from "./past.js";
import { maxItems } from "./send.js";
import { isDecision, takeID } from "./settle.js";

/** It bounds the claims and reads under way. The files of older libraries have a stream for each write. */
const maxRecordCalls = 8;
/** It stands for the lineage in a claim that gives its writes up. */
const noMoreIDs = "expired";

/** Makes the calls for the streams that are owed a farewell, and for those at the lanes' fronts. */
export function claim(m: Machine, lanes: Lane[], owed: Stream[]): void {
  const lanesOf = new Map<Stream, Lane[]>(owed.map((s) => [s, []]));
  for (const l of lanes) {
    const its = lanesOf.get(l.writes[0].stream) ?? [];
    its.push(l);
    lanesOf.set(l.writes[0].stream, its);
  }
  let calls = [...m.flights.values()].filter((f) => f.stream).length;
  for (const [s, its] of lanesOf) {
    if (s.busy || calls === maxRecordCalls || !m.due(s.retryAt)) {
      continue;
    }
    if (s.stale) { // The page starts with the last claim that is known, to show that it is still there.
      s.stale = false;
      m.launch({ kind: "read", stream: s.name, position: Math.max(s.claims, 1) }, { stream: s });
    } else if (owed.includes(s)) {
      launchClaim(m, s, m.past.farewell(s), []);
    } else if (its.some((l) => l.givingUp.length > 0)) {
      claimIDs(m, s, its, its.flatMap((l) => l.givingUp).sort(byNumber).slice(0, maxItems), noMoreIDs);
    } else {
      claimIDs(m, s, its, unclaimed(m, its), m.lineage);
    }
    calls += s.busy ? 1 : 0;
  }
}

/** Whether new ids would expire, or be fenced, together with those that l has. */
export function takesIDs(m: Machine, l: Lane): boolean {
  const [seq, span] = [m.nextSeq(), divide(m.grace(), 2)];
  const isOpen = (e: Entry): boolean => !e.answer && !e.invalid && !e.expired && !e.isListed();
  // The next step ends such a write. A busy driver has puts before that.
  const isDecided = (e: Entry): boolean => e.answer !== undefined && isDecision(e.answer);
  return !l.inTrouble() && !m.dead.has(l.shard) &&
    l.ids().every((e) => isDecided(e) || (isOpen(e) && e.state.lineage === m.lineage && e.state.seq < seq && seq - e.state.seq <= span));
}

/** Returns the oldest writes of these lanes that may get ids now, as far as there is room. */
function unclaimed(m: Machine, lanes: Lane[]): Entry[] {
  let room = m.limit - m.used;
  if (room + m.spare <= 0 || m.inLastMoments()) {
    return [];
  }
  const writes: Entry[] = [];
  for (const l of lanes) {
    const count = l.ids().length;
    if (count === l.writes.length || (count === 0 && l.busy) || !takesIDs(m, l)) {
      continue;
    }
    for (const e of l.writes.slice(count, count + Math.max(room + spareFor(m, l), 0))) {
      if (e.stream !== l.writes[0].stream || e.hasID() || e.isListed() || e.givenUp || !cleared(m, l, e) || wouldCross(m, e)) {
        break;
      }
      writes.push(e);
    }
  }
  const fitting: Entry[] = [];
  for (const e of writes.sort(byNumber)) {
    if (room + spareFor(m, m.lanes.get(e.home)) > 0) {
      fitting.push(e);
      room -= e.weight;
    }
  }
  return fitting;
}

function claimIDs(m: Machine, s: Stream, lanes: Lane[], writes: Entry[], listed: string): void {
  if (writes.length === 0) {
    return;
  }
  // One more, as a search must not ask for this very id: if its record says LOST, that would pass for no sign.
  const seq = writes.reduce((least, { state }) => aboveId(m, least, state.floor), unusedSeq(m, lanes)) + 1;
  m.high = seq + writes.length - 1;
  m.used += weightOf(writes);
  s.claimedAt = m.now;
  launchClaim(m, s, { seq, lineage: listed, numbers: writes.map((e) => e.number) }, writes);
}

/** The claim has an identity of its own, as it would shut out the stream's writes to the record's shard. */
function launchClaim(m: Machine, s: Stream, made: Omit<Claim, "tag">, writes: Entry[]): void {
  const [tag, name, lineage] = [m.config.tag(), s.name.slice(0, s.name.lastIndexOf("/") + 1), m.lineage];
  const [seq, event] = [made.seq, eventOf({ ...made, tag })];
  m.launch({ kind: "claim", stream: s.name, client: name + tag, seq, lineage, from: s.last, to: tag, event }, { stream: s, entries: writes });
}

export function claimAnswered(m: Machine, f: Flight, { seq, event }: { seq: number; event: string }, a?: Answer): void {
  const s = f.stream!;
  if (a?.outcome !== "APPLIED") {
    return streamFailed(m, f, a);
  }
  learn(m, s, event);
  if (f.entries.length === 0) {
    m.past.farewellMade(s, claimOf(event));
  }
  for (const l of m.lanes.values()) { // A lane whose ids have failed meanwhile takes these in their turn.
    const ids = l.ids();
    if (l.writes[0].stream !== s || ids.length === 0 || ids.some((e) => e.isListed())) {
      continue;
    }
    for (const e of l.writes.slice(ids.length, ids.length + f.entries.length)) {
      if (e.stream !== s || e.hasID() || e.listedSeq < seq || e.listedSeq >= seq + f.entries.length) {
        break;
      }
      takeID(m, e);
    }
  }
}

export function readAnswered(m: Machine, f: Flight, r?: Reply, refusal?: Answer): void {
  const s = f.stream!;
  if (!r || r.refusal) {
    return streamFailed(m, f, refusal);
  }
  const events = r.events ?? [];
  if (s.claims > 0 && (events.length === 0 || claimOf(events[0]).tag !== s.last)) {
    [s.claims, s.last, s.stale] = [0, "", true]; // A recovery or a restore has lost it.
    return;
  }
  events.slice(s.claims > 0 ? 1 : 0).forEach((event) => learn(m, s, event));
  s.stale ||= Boolean(r.more);
  s.trouble = undefined;
}

/** Takes the stream's next claim. */
function learn(m: Machine, s: Stream, event: string): void {
  const { tag, seq, lineage, numbers, farewell, continued } = claimOf(event);
  [s.claims, s.last, s.failures, s.retryAt, s.trouble] = [s.claims + 1, tag, 0, 0, undefined];
  if (farewell) {
    return m.past.heed(s, numbers, continued ? numbers[0] : 0);
  }
  numbers.forEach((number, i) => {
    const e = m.entries.get(number);
    if (e?.stream === s && lineage === noMoreIDs) {
      e.givenUp = true;
    } else if (e?.stream === s) {
      [e.listedSeq, e.listedLineage] = [seq + i, lineage];
    }
  });
}

/** It pauses only from the second time on, as the first claim of an opening often fails. */
function streamFailed(m: Machine, f: Flight, a?: Answer): void {
  const s = f.stream!;
  if (a && (a.stuck || a.cause === "RESTORING" || (a.outcome === "INVALID" && a.cause !== "UNAUTHENTICATED"))) {
    s.trouble = a;
  }
  [s.stale, s.retryAt] = [true, f.sentAt + m.pause(s.failures++, s.trouble)];
  m.past.noteFence(a);
  s.misses = a?.stuck ? maxMisses : s.misses + 1;
}

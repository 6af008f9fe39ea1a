// A recovery or a restore may lose a claim, and older libraries made none. So a write from before is looked for before its claim.

import type { Entry, Lane } from "./lane.js";
import type { Machine } from "./machine.js";
import { divide, hour, millisecond, type Answer, type Item } from "./messages.js";

/** It is halved until the cluster keeps outcomes for so long. It then falls just short of a day, or of four. */
export const firstReach = 188 * hour;
const leastReach = 100 * millisecond;

/** Whether the record of claims is sure to list any id that e has had. */
export function cleared(m: Machine, { search: s }: Lane, e: Entry): boolean {
  return e.state.lineage === m.lineage || (Boolean(s.done) && !s.found && s.stream === e.stream && s.lineage === m.lineage);
}

export function wasFound(m: Machine, { search: s, writes: [first] }: Lane): boolean {
  return Boolean(s.found) && s.stream === first.stream && s.floor === first.state.floor && first.state.lineage !== m.lineage;
}

/** This is for a lane without ids. The look-up also shows when a dead shard is back. */
export function needsSearch(m: Machine, l: Lane): boolean {
  const [first] = l.writes;
  return !first.claimed && !first.isListed() && !wasFound(m, l) && (!cleared(m, l, first) || m.dead.has(l.shard));
}

/** It has no lineage, so that the owner judges it by its records alone. */
export function searchItem(m: Machine, l: Lane): Item {
  const [{ number, stream, absentUnder, state: { floor, former } }, s] = [l.writes[0], l.search];
  if (former && absentUnder !== m.lineage) {
    l.search = { lineage: m.lineage };
    return { number, client: stream.name, seq: former };
  }
  const tooOld = floor === 0 || (s.tooOld && s.stream === stream && s.floor === floor);
  l.search = { stream, floor, lineage: m.lineage, tooOld };
  return { number, client: stream.name, seq: Math.max(floor + 1, tooOld ? m.earliest() - m.reach : 0) };
}

/** Gives the first write its former id back, if that has a result. If not, none behind it has applied, as they were strict. */
function formerAnswered({ search, writes: [e] }: Lane, a: Answer): boolean {
  if (a.outcome === "APPLIED" || a.cause === "CONDITION_FAILED" || a.cause === "CANCELLED") {
    Object.assign(e.state, { seq: e.state.former, lineage: "", void: false });
    e.answer = a;
  } else if (a.outcome === "UNKNOWN" && a.cause !== "STILL_OPEN") {
    return false;
  } else {
    e.absentUnder = search.lineage;
  }
  return true;
}

export function searchAnswered(m: Machine, l: Lane, seq: number, a: Answer): boolean {
  const s = l.search;
  if (!s.stream) {
    return formerAnswered(l, a);
  }
  if (a.cause === "LOST") { // Below a recovery's fence nothing is SUPERSEDED, so the owner names a later record.
    [s.done, s.found] = [true, Boolean(a.position)];
  } else if (a.outcome === "EXPIRED") { // The device may have slept since it asked, so what is halved is the age that the id has now.
    const half = divide(m.latest() - seq, 2);
    const progress = !s.tooOld || half >= leastReach;
    [s.tooOld, m.reach] = [true, Math.min(m.reach, Math.max(half, leastReach))];
    return progress;
  } else if (a.cause === "NEVER_ARRIVED" || a.cause === "STILL_OPEN" || a.outcome === "INVALID") {
    s.done = true;
  } else if (a.outcome === "APPLIED" || a.outcome === "NOT_APPLIED") {
    s.done = s.found = true;
  } else {
    return false;
  }
  s.stream.stale ||= Boolean(s.found); // The record may list the id by now.
  return true;
}

// A recovery or a restore may lose a claim, and older libraries made none. So a write from before is looked for before its claim.

import { isMarked, lead, lowerFloors } from "./floor.js";
import type { Entry, Lane, Search } from "./lane.js";
import type { Machine } from "./machine.js";
import type { Answer, Floor, Item } from "./messages.js";

/** The lowest that a node takes. */
const minSeq = 1_577_836_800_000_000;

/** Whether e may have been sent with no claim to show for it, and too long ago for the search to find. */
function outOfSight(m: Machine, { keptFrom = 0, claimsLost = 0 }: Search, { state }: Entry): boolean {
  const reached = Math.max(state.floor, state.lineage ? state.heard ?? 0 : 0) - lead(m);
  // Only its age is taken from the device's clock, and it is no younger than an id that it has had.
  const queued = state.since ? m.earliest() - (m.config.epoch + m.now - state.since) : 0;
  const since = Math.max(0, reached, Math.min(queued, state.seq || queued)) || state.seq; // Older libraries noted no age beside an id.
  return since !== 0 && since < keptFrom && since < claimsLost;
}

/** Whether the record of claims is sure to list any id that e has had. */
export function cleared(m: Machine, { search: s }: Lane, e: Entry): boolean {
  const noSign = Boolean(s.done) && !s.found && s.stream === e.stream && s.lineage === m.lineage;
  return e.state.lineage === m.lineage || (noSign && !outOfSight(m, s, e));
}

/** Whether the first write must be given up: the search has found a sign of it, or could not have. */
export function wasFound(m: Machine, { search: s, writes: [first] }: Lane): boolean {
  const found = s.found && s.floor === first.state.floor;
  return s.stream === first.stream && first.state.lineage !== m.lineage && (found || outOfSight(m, s, first));
}

/** This is for a lane without ids. The look-up also shows when a dead shard is back. */
export function needsSearch(m: Machine, l: Lane): boolean {
  const [first] = l.writes;
  return !first.claimed && !first.isListed() && !wasFound(m, l) && (!cleared(m, l, first) || m.dead.has(l.shard));
}

/** The next look-up of a search. One that looks for a sign has no lineage, so that the owner judges it by its records alone. */
export function searchItem(m: Machine, l: Lane): Item {
  const { number, stream, absentUnder, state: { floor, former } } = l.writes[0];
  if (former && absentUnder !== m.lineage) {
    l.search = { lineage: m.lineage };
    return { number, client: stream.name, seq: former };
  }
  const s = l.search;
  const goesOn = !s.done && s.stream === stream && s.lineage === m.lineage;
  if (goesOn && s.relied) {
    return { number, client: stream.name, seq: s.relied.floor, lineage: s.relied.floorLineage };
  }
  if (goesOn && s.again) {
    return { number, client: stream.name, seq: s.again + 1 };
  }
  l.search = { stream, floor, lineage: m.lineage };
  return { number, client: stream.name, seq: Math.max(floor + 1, minSeq) };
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

/** The first write's floor, or else the id that has made it look young enough to be found, if that is of another lineage. */
function reliedOn(m: Machine, { search: { keptFrom = 0, claimsLost = 0 }, writes: [{ state, stream }] }: Lane): Floor | undefined {
  const byAge = !state.floor && Math.min(keptFrom, claimsLost) > minSeq && isMarked(stream);
  const [floor = 0, floorLineage] = byAge ? [state.heard, state.lineage] : [state.floor, state.floorLineage];
  return floor >= minSeq && floorLineage && floorLineage !== m.lineage ? { floor, floorLineage } : undefined;
}

/** Ends the search, or has it begin again from lower down. Nodes of 1.3.0 name no such place. */
function reliedAnswered(m: Machine, l: Lane, relied: Floor, { outcome, cause, keptFrom }: Answer): boolean {
  if (!keptFrom && outcome === "UNKNOWN" && cause !== "STILL_OPEN") {
    return false;
  }
  if (keptFrom && keptFrom <= relied.floor) {
    lowerFloors(m, l, { ...relied, floor: keptFrom - 1 });
    l.search = {};
  } else {
    l.search.done = true;
  }
  return true;
}

export function searchAnswered(m: Machine, l: Lane, a: Answer): boolean {
  const s = l.search;
  if (!s.stream) {
    return formerAnswered(l, a);
  }
  if (s.relied) {
    return reliedAnswered(m, l, s.relied, a);
  }
  if (a.outcome === "EXPIRED") { // An id that is forgotten or lost is never SUPERSEDED, so the owner names a later one.
    s.found = Boolean(a.position);
    s.keptFrom = Math.max(s.keptFrom ?? 0, a.keptFrom ?? 0);
    s.claimsLost = Math.max(s.claimsLost ?? 0, a.claimsLost ?? 0);
    const { heard } = l.writes[0].state;
    s.done = s.found || Boolean(s.again || s.floor) || !heard || heard >= Math.min(s.keptFrom, s.claimsLost);
    if (!s.done) {
      s.again = heard;
    }
  } else if (a.cause === "NEVER_ARRIVED" || a.cause === "STILL_OPEN" || a.outcome === "INVALID") {
    s.done = true;
  } else if (a.outcome === "APPLIED" || a.outcome === "NOT_APPLIED") {
    s.done = s.found = true;
  } else {
    return false;
  }
  if (s.done && !s.found) {
    s.relied = reliedOn(m, l);
    s.done = !s.relied;
  }
  s.stream.stale ||= Boolean(s.found); // The record may list the id by now.
  return true;
}

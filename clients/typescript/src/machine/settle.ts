// An id is void once the cluster says that no copy arrived and none now can. Any other final answer is its write's result.

import { passFloor, setFloor } from "./floor.js";
import type { Entry, Lane } from "./lane.js";
import { wasFound } from "./lookback.js";
import type { Machine } from "./machine.js";
import type { Answer, Floor } from "./messages.js";
import { forget } from "./parts.js";

const sentElsewhere: Answer = {
  outcome: "EXPIRED",
  reason: "another copy of the outbox's file may have sent this write, under an id that is no longer known",
};

/** Whether a is a write's result, whatever else is known. */
export function isDecision(a: Answer): boolean {
  return a.outcome !== "EXPIRED" && a.cause !== "NEVER_ARRIVED" && a.cause !== "SUPERSEDED" && a.cause !== "AFTER_FAILED";
}

/** Whether e's id is dead, and hints at no other. The identities of 1.0.0 had other writes too. */
function neverArrived(e: Entry, a: Answer): boolean {
  return a.cause === "NEVER_ARRIVED" || a.cause === "AFTER_FAILED" || (a.cause === "SUPERSEDED" && e.state.client !== "");
}

/** Whether e's answer may be outdated by an id that another copy of the file has claimed. */
export function needsRecord(e: Entry, a: Answer): boolean {
  return !isDecision(a) && !neverArrived(e, a);
}

/** Does all for l that needs no call. */
export function settle(m: Machine, l: Lane): void {
  l.givingUp = [];
  while (l.writes.length > 0) {
    const first = l.writes[0];
    if (first.result) {
      passFloor(m, l, 1);
      l.writes.shift();
    } else if (first.hasID() && first.answer && isDecision(first.answer)) {
      finish(m, first, first.answer);
    } else if (first.hasID()) {
      if (!resolve(m, l)) {
        return;
      }
    } else if (!first.stream.known()) {
      return;
    } else if (first.isListed()) {
      takeListed(m, l);
    } else if (first.givenUp) {
      finish(m, first, sentElsewhere);
    } else {
      l.givingUp = wasFound(m, l) ? [first] : [];
      return;
    }
  }
}

export function takeID(m: Machine, e: Entry): void {
  Object.assign(e.state, { seq: e.listedSeq, lineage: e.listedLineage, void: false });
  e.state.heard = e.listedSeq; // A shard has recorded its claim, whose id is the first that it lists.
  m.raiseHigh(e.state.seq);
  m.changed.add(e);
}

function finish(m: Machine, e: Entry, result: Answer): void {
  e.result = result;
  forget(m, e);
  m.past.remember(e);
  m.changed.add(e);
}

/** This is for a lane whose first id has failed. Once all its ids have answers, each is void or ends its write, in one commit. */
function resolve(m: Machine, l: Lane): boolean {
  const ids = l.ids();
  for (const e of ids) {
    const a = e.answer;
    if (!a || (!e.stream.known() && (needsRecord(e, a) || a.outcome === "APPLIED" || a.cause === "CONDITION_FAILED"))) {
      return false;
    }
  }
  const fates = fatesOf(ids, m.lineage);
  l.givingUp = fates.filter(({ e, result }) => result?.outcome === "EXPIRED" && !e.givenUp).map(({ e }) => e);
  if (l.givingUp.length > 0) {
    return false; // Another copy of the file may have heard that these never arrived.
  }
  const floor = passFloor(m, l, ids.length);
  for (const { e, result, search } of fates) {
    if (result) {
      finish(m, e, result);
    } else {
      makeVoid(m, e, floor, search);
    }
  }
  l.writes = l.writes.filter((e) => !e.result);
  l.search = {};
  return true;
}

/** A write's result, or none if its id is void. It may then have to be looked for above the floor. */
interface Fate {
  e: Entry;
  result?: Answer;
  search: boolean;
}

function fatesOf(ids: Entry[], lineage: string): Fate[] {
  // A later write was decided, or may have been.
  let [passed, doubted] = [false, false];
  // The file knows of a later record which passes nothing: a refusal, or an earlier write's new id.
  let explained = ids.some((e) => e.listedSeq > e.state.seq || e.state.floor > e.state.seq);
  return [...ids].reverse().map((e) => {
    const a = e.answer!;
    const fate: Fate = { e, search: false };
    if (a.cause === "CANCELLED" || a.outcome === "INVALID") {
      [fate.result, explained] = [a, true];
    } else if (!isDecision(a) && e.listedSeq > e.state.seq) {
      return fate;
    } else if (a.outcome === "EXPIRED") {
      [fate.result, doubted] = [a, true];
    } else if (isDecision(a) || passed) {
      [fate.result, passed] = [a, true];
    } else if (neverArrived(e, a)) {
      explained ||= a.cause === "AFTER_FAILED";
    } else if (e.state.lineage === lineage && !doubted) {
      return fate; // No claim has been lost, so it has had no other id.
    } else if (explained && !doubted) {
      fate.search = true;
    } else {
      [fate.result, doubted] = [sentElsewhere, true];
    }
    return fate;
  });
}

function makeVoid(m: Machine, e: Entry, floor: Floor, search: boolean): void {
  if (e.state.lineage !== "" && e.state.lineage !== m.lineage) {
    e.state.former ??= e.state.seq;
  }
  Object.assign(e.state, { void: true, client: "", lineage: search ? "" : e.state.lineage });
  setFloor(e, floor);
  [e.answer, e.invalid, e.expired, e.cancelled, e.resend] = [undefined, undefined, false, false, false];
  m.changed.add(e);
}

/** Gives the writes at l's front the ids that the record has for them. */
function takeListed(m: Machine, l: Lane): void {
  for (const e of l.writes) {
    if (e.stream !== l.writes[0].stream || e.hasID() || !e.isListed()) {
      break;
    }
    takeID(m, e);
  }
  l.search = {};
}

// A write's floor is an id that its shard has recorded, and never a time. A node may tell a time that is fast.

import type { Entry, Lane, Stream } from "./lane.js";
import type { Machine } from "./machine.js";
import { type Floor, second } from "./messages.js";

/** The seq of e's id if its shard has recorded that id, or has passed it. Otherwise 0. */
function recordedSeq({ answer: a, cancelled, state }: Entry): number {
  return !a || a.cause === "NEVER_ARRIVED" || (a.outcome === "INVALID" && !cancelled) ? 0 : state.seq;
}

export const isMarked = ({ name }: Stream): boolean => name.startsWith("/~", name.lastIndexOf("/"));

/** A stream without the mark is that of 1.3.0 or an earlier library. Those let any id of a write stand for its floor. */
function idAsFloor(m: Machine, e: Entry): Floor {
  if (isMarked(e.stream)) {
    return { floor: recordedSeq(e), floorLineage: e.state.lineage || m.lineage };
  }
  return { floor: m.farAhead(e.state.seq) ? recordedSeq(e) : e.state.seq };
}

export function setFloor({ state }: Entry, to: Floor): void {
  [state.floor, state.floorLineage] = [to.floor, to.floorLineage];
}

/** This is for the writes of l's first stream. What they have heard from above the new floor is as doubtful as the old floor was. */
export function lowerFloors(m: Machine, l: Lane, to: Floor): void {
  const [{ stream }] = l.writes;
  for (const e of l.writes) {
    const { floor, heard = 0 } = e.state;
    if (e.stream === stream && Math.max(floor, heard) > to.floor) {
      if (floor > to.floor) {
        setFloor(e, to);
      }
      e.state.heard &&= Math.min(heard, to.floor);
      m.changed.add(e);
    }
  }
  stream.floors.delete(l.shard);
}

/** Returns the floor that l's first writes leave to their stream's later ones, and gives that floor to the next. */
export function passFloor(m: Machine, l: Lane, count: number): Floor {
  const [{ stream }, next] = [l.writes[0], l.writes.at(count)];
  for (const e of l.writes.slice(0, count)) {
    // A shard that has evaluated a write below its floor has lost that floor's record. The write's id then takes the floor's place.
    const evaluated = e.answer?.outcome === "APPLIED" || e.answer?.cause === "CONDITION_FAILED";
    if (evaluated && e.state.seq < e.state.floor && isMarked(stream)) {
      lowerFloors(m, l, idAsFloor(m, e));
    }
  }
  let left = stream.floors.get(l.shard) ?? { floor: 0 };
  for (const e of l.writes.slice(0, count)) {
    for (const { floor, floorLineage } of [e.state, idAsFloor(m, e)]) {
      left = floor > left.floor ? { floor, floorLineage } : left;
    }
    m.recorded = Math.max(m.recorded, recordedSeq(e));
  }
  if (stream === m.own) {
    stream.floors.set(l.shard, left);
  }
  if (next?.stream === stream && left.floor > next.state.floor) {
    setFloor(next, left);
    m.changed.add(next);
  }
  return left;
}

/** How far ahead of cluster time an id may be when a shard records it. */
export const lead = (m: Machine): number => m.grace() + second;

/** An id that no shard would take now has no record: it never arrived, or a restore has dropped it and set the time back. */
export function aboveId(m: Machine, seq: number, earlier: number): number {
  // The very next ids are those that another copy of the file, or a dropped history, would have given to other writes.
  return earlier < seq || m.farAhead(earlier - lead(m)) ? seq : earlier + 1 + (m.latest() % second);
}

/** A seq above the ids that the lanes' writes have had. Each may be looked up again, so no other write may get it. */
export function unusedSeq(m: Machine, lanes: Lane[]): number {
  let seq = m.nextSeq();
  for (const { writes } of lanes) {
    for (let i = 0; i < writes.length && writes[i].state.seq !== 0; i++) {
      seq = aboveId(m, seq, writes[i].state.seq);
    }
  }
  return seq;
}

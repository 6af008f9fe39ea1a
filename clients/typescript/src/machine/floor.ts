// A write's floor is an id that its shard has recorded, and never a time. A node may tell a time that is fast.

import type { Entry, Lane, Stream } from "./lane.js";
import type { Machine } from "./machine.js";
import { second } from "./messages.js";

/** The seq of e's id if its shard has recorded that id, or has passed it. Otherwise 0. */
function recordedSeq({ answer: a, cancelled, state }: Entry): number {
  return !a || a.cause === "NEVER_ARRIVED" || (a.outcome === "INVALID" && !cancelled) ? 0 : state.seq;
}

const isMarked = ({ name }: Stream): boolean => name.startsWith("/~", name.lastIndexOf("/"));

/** A stream without the mark is that of 1.3.0 or an earlier library. Those let a write's id stand for its floor. */
function olderFloor(m: Machine, { stream, state }: Entry): number {
  return isMarked(stream) || m.farAhead(state.seq) ? 0 : state.seq;
}

/** A shard that has evaluated a write below its floor has lost that floor's record. The write's id then takes the floor's place. */
function lowerFloors(m: Machine, l: Lane, { answer, stream, state }: Entry): void {
  const evaluated = answer?.outcome === "APPLIED" || answer?.cause === "CONDITION_FAILED";
  if (!evaluated || state.seq >= state.floor || !isMarked(stream)) {
    return;
  }
  for (const other of l.writes) {
    if (other.stream === stream && other.state.floor > state.seq) {
      other.state.floor = state.seq;
      m.changed.add(other);
    }
  }
  stream.floors.delete(l.shard);
}

/** Returns the floor that l's first writes leave to their stream's later ones, and gives that floor to the next. */
export function passFloor(m: Machine, l: Lane, count: number): number {
  const [{ stream }, next] = [l.writes[0], l.writes.at(count)];
  for (const e of l.writes.slice(0, count)) {
    lowerFloors(m, l, e);
  }
  let floor = stream.floors.get(l.shard) ?? 0;
  for (const e of l.writes.slice(0, count)) {
    floor = Math.max(floor, e.state.floor, recordedSeq(e), olderFloor(m, e));
    m.recorded = Math.max(m.recorded, recordedSeq(e));
  }
  if (stream === m.own) {
    stream.floors.set(l.shard, floor);
  }
  if (next?.stream === stream && floor > next.state.floor) {
    next.state.floor = floor;
    m.changed.add(next);
  }
  return floor;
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

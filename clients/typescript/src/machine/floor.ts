// A write's floor is an id that its shard has recorded, and never a time. A node may tell a time that is fast.

import type { Entry, Lane } from "./lane.js";
import type { Machine } from "./machine.js";
import { second } from "./messages.js";

/** The seq of e's id if its shard has recorded that id, or has passed it. Otherwise 0. */
function recordedSeq({ answer: a, cancelled, state }: Entry): number {
  return !a || a.cause === "NEVER_ARRIVED" || (a.outcome === "INVALID" && !cancelled) ? 0 : state.seq;
}

/** A stream without the mark is that of 1.3.0 or an earlier library. Those let a write's id stand for its floor. */
function olderFloor(m: Machine, { stream, state }: Entry): number {
  return stream.name.startsWith("/~", stream.name.lastIndexOf("/")) || m.farAhead(state.seq) ? 0 : state.seq;
}

/** Returns the floor that l's first writes leave to their stream's later ones, and gives that floor to the next. */
export function passFloor(m: Machine, l: Lane, count: number): number {
  const [{ stream }, next] = [l.writes[0], l.writes.at(count)];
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

/** A floor that no shard would take now is from before a restore that has set the time back, and has dropped its record. */
export function aboveFloor(m: Machine, seq: number, floor: number): number {
  return m.farAhead(floor - lead(m)) ? seq : Math.max(seq, floor + 1);
}

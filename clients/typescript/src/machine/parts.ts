// A write with parts visits other shards than its home, where no owner keeps its order. So the machine keeps that order.

import type { Entry } from "./lane.js";
import type { Machine } from "./machine.js";

/** Lists e in the shards of its parts, apart from its home. */
export function visit(m: Machine, e: Entry, shards: number[]): void {
  e.visits = [...new Set(shards)].filter((shard) => shard !== e.home);
  for (const shard of e.visits) {
    m.visitors.set(shard, (m.visitors.get(shard) ?? new Set<Entry>()).add(e));
  }
}

/** This is for a write that has ended, or whose put has failed. */
export function forget(m: Machine, e: Entry): void {
  m.entries.delete(e.number);
  e.visits.forEach((shard) => m.visitors.get(shard)!.delete(e));
}

function isVisited(m: Machine, shard: number, e: Entry): boolean {
  for (const other of m.visitors.get(shard) ?? []) {
    if (other.home !== e.home || other === e) {
      return other.number < e.number;
    }
  }
  return false;
}

/** Whether an earlier write has another home, and shares a shard with e. Then e gets no id yet. */
export function wouldCross(m: Machine, e: Entry): boolean {
  return isVisited(m, e.home, e) || e.visits.some((shard) => isVisited(m, shard, e) || (m.lanes.get(shard)?.writes[0].number ?? Infinity) < e.number);
}

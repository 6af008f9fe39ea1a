// 1.0.0 and 1.1.0 made no claims, so only the cluster's data can show whether one has sent a write since the file was saved.

import type { Entry } from "./lane.js";
import { queuedAt } from "./lookback.js";
import type { Machine } from "./machine.js";
import { divide, second, type Answer, type Item } from "./messages.js";
import { maxRequest } from "./send.js";

/** It drew a new identity at each start. */
const firstRelease = "1.0.0";

/** Returns whether the write lacked all that could tell its age. `seqs` has that of each key's last id so far. */
export function date({ key, state }: Entry, written: number | undefined, seqs: Map<string, number>): boolean {
  if (state.seq) {
    seqs.set(key, state.seq);
  }
  if (state.seq || state.since || (state.floor && !state.release) || !written) {
    return false;
  }
  state.since = written;
  if (state.release === firstRelease) {
    state.floor = seqs.get(key) ?? 0;
  }
  return true;
}

/** Has the look-up of such a write ask that. */
export function doubted(m: Machine, e: Entry, item: Item): Item {
  const { release, lineage, seq, since, floor } = e.state;
  const anyTag = release === firstRelease;
  if (!release || lineage || e.state.void || e.undoubted || e.size > maxRequest / 2) {
    return item;
  }
  if (seq || !since) {
    return seq && anyTag ? { ...item, anyTag, since: seq } : item;
  }
  const at = queuedAt(m, since);
  if (!anyTag) {
    return { ...item, since: at };
  }
  // An equal write may have left just before, so this allows for the error of the clocks.
  const error = 2 * second + m.latest() - m.earliest() + divide(Math.max(m.earliest() - at, 0), 1000);
  return { ...item, anyTag, since: floor ? floor + 1 : at + error };
}

/** Whether a node would not take the write in a look-up. A plain one must do then. */
export const refusesDoubt = (item: Item, a: Answer): boolean => Boolean(item.since && (a.outOfScope || a.cause === "MALFORMED" || a.cause === "TOO_LARGE"));

/** It is about to be sent. Its library would have sent it before the later ones of its key, and it must not pass for a sign of those. */
export function endDoubts(m: Machine, first: Entry): void {
  if (!first.state.release) {
    return;
  }
  for (const e of m.lanes.get(m.shardOf(first.key))!.writes) {
    if (e.state.release && e.key === first.key) {
      delete e.state.release;
      m.changed.add(e);
    }
  }
}

// A shard may answer late without failing. Its lane would then hold all ids and all calls, as its writes are the oldest.
// So late lanes are sent by themselves, in all calls but one, and the others may pass the limit by half.

import { weightOf, type Lane } from "./lane.js";
import type { Machine } from "./machine.js";
import { divide, millisecond } from "./messages.js";

/** A call may be out for so long before its lanes are late. They stay so until a call of theirs is quicker. */
const lateCall = 500 * millisecond;
/** A lane of up to so many writes is never late. It can't hold up others for long, and each id beyond the limit is one more that a disaster could expire. */
const shortLane = 64;

const hasBacklog = (l: Lane): boolean => l.writes.length > shortLane;

export const isLate = (m: Machine, l: Lane, sentAt: number): boolean => hasBacklog(l) && m.now - sentAt >= lateCall;

/** This follows the count of what is used. */
export function noteLate(m: Machine, lanes: Lane[]): void {
  for (const f of m.flights.values()) {
    if (!f.apart && m.now - f.sentAt >= lateCall) {
      f.lanes.forEach((l) => (l.late = hasBacklog(l)));
    }
  }
  const held = lanes.filter((l) => l.late && !l.stuck && !l.isSlow()).reduce((sum, l) => sum + weightOf(l.unanswered()), 0);
  m.spare = Math.min(held, divide(m.limit, 2));
}

/** By how much a lane may pass the limit. */
export const spareFor = (m: Machine, l?: Lane): number => (l?.late ? 0 : m.spare);

/** Asks for a step when a call turns late, if a lane may be waiting for its room. */
export function awaitLate(m: Machine, lanes: Lane[]): void {
  if (m.used < m.limit || !lanes.some((l) => !l.busy && !l.late && !l.inTrouble())) {
    return;
  }
  for (const f of m.flights.values()) {
    if (!f.apart && f.lanes.some(hasBacklog)) {
      m.due(f.sentAt + lateCall);
    }
  }
}

// What the answers to writes, look-ups and cancels do.

import type { Flight } from "./flight.js";
import type { Entry, Lane, Stream } from "./lane.js";
import { isLate } from "./late.js";
import { searchAnswered } from "./lookback.js";
import type { Machine } from "./machine.js";
import { divide, garbled, isTokenCause, refusesToken, second, type Answer, type Reply } from "./messages.js";
import { refusesDoubt } from "./older.js";
import { maxMisses } from "./past.js";
import { maxRequest } from "./send.js";
import { needsRecord } from "./settle.js";

// The limit grows while batches are answered within the one time, and halves if they take the other.
const quickBatch = 2 * second;
const slowBatch = 4 * second;
/** It bounds the tries for the values of a write's parts, as a gateway may lose every answer to that write. */
const maxResends = 3;

/** The trouble of a lane whose look-ups are answered, and whose write is not. */
const silent: Answer = { outcome: "UNKNOWN", cause: "UNREACHABLE", reason: "the cluster is in reach, but this write gets no answer: a gateway may refuse it" };
const oversize: Answer = { outcome: "INVALID", cause: "TOO_LARGE", reason: "the write is larger than any request that a node takes" };

/** Returns an answer for each item, or one for a call that has none. Each is undefined if it counts as silence. */
export function answersOf(f: Flight, r?: Reply): (Answer | undefined)[] {
  const length = "items" in f.call ? f.call.items.length : 1;
  return Array.from({ length }, (_, i) => {
    const a = r?.refusal ?? (r?.answers?.length === length ? r.answers[i] : undefined);
    // A batch that is malformed as a whole does not say which write is.
    const blamesAll = r?.refusal?.outcome === "INVALID" && length > 1 && !refusesToken(a, r);
    return a && !garbled(a, r?.checksum) && !blamesAll ? a : undefined;
  });
}

/** Each lane goes by the first of its items that the call has left where it was. */
export function itemsAnswered(m: Machine, f: Flight, answers: (Answer | undefined)[]): void {
  if (f.ended) {
    cancelAnswered(m, f, f.ended.stream, f.ended.lineage, answers[0]);
    return;
  }
  let [answered, failed] = [0, false];
  f.entries.forEach((e, i) => {
    const [l, a] = [f.lanes[i], answers[i]];
    const first = l !== f.lanes[i - 1];
    failed &&= !first;
    l.late = isLate(m, l, f.sentAt);
    const awaitsToken = a && isTokenCause(a) && !(a.outOfScope && f.call.kind === "send");
    const refused = a !== undefined && f.call.kind === "look" && refusesDoubt(f.call.items[i], a);
    e.undoubted ||= refused;
    if (refused || (a && !awaitsToken && (e.hasID() ? take(m, f, l, e, a) : searchAnswered(m, l, a)))) {
      answered += e.weight;
      if (first) {
        l.recover();
        m.dead.delete(l.shard);
      }
      failed ||= !e.answer; // Those behind a write that left no record have only waited for it.
    } else if (!failed) {
      failed = true;
      fail(m, f, l, a);
    }
  });
  const took = m.now - f.sentAt;
  if (took <= quickBatch) {
    m.limit = Math.max(m.limit, Math.min(m.limit + answered, 2 * m.used, m.config.maxInFlight));
  } else if (took > slowBatch && !f.apart) {
    m.limit = Math.max(divide(m.limit, 2), m.leastLimit);
  }
}

/** Returns whether the answer has brought its write a step on. */
function take(m: Machine, f: Flight, l: Lane, e: Entry, a: Answer): boolean {
  if (e.size > maxRequest) {
    e.invalid = oversize;
  }
  if (a.outcome === "EXPIRED" && f.call.kind !== "look") {
    e.expired = true;
  } else if (a.outcome === "INVALID" && f.call.kind === "send" && a.cause !== "ID_REUSED") {
    e.invalid = a; // That speaks of one copy. A node of another version may have taken an earlier one.
  } else if (e.invalid && (a.cause === "CANCELLED" || (a.cause === "NEVER_ARRIVED" && !e.invalid.outOfScope) || a.outcome === "INVALID")) {
    [e.answer, e.cancelled] = [e.invalid, a.cause === "CANCELLED"];
  } else if (a.cause === "CANCELLED" && f.call.kind === "look" && !e.cancelled && l.silences === 0) {
    e.cancelled = e.resend = true;
  } else if (a.withoutParts && f.call.kind === "look" && mayTellParts(m, e)) {
    [e.resends, e.resend] = [e.resends + 1, true];
  } else if (a.cause === "NEVER_ARRIVED" && justExpired(m, e)) {
    e.expired = true;
    return false;
  } else if (["APPLIED", "NOT_APPLIED", "EXPIRED", "INVALID"].includes(a.outcome)) {
    e.answer = a;
    e.answeredUnder = m.lineage;
    e.stream.stale ||= needsRecord(e, a);
  } else {
    return false;
  }
  return true;
}

/** Whether another copy may get the values of e's parts, which a token with prefixes hides from a look-up. */
function mayTellParts(m: Machine, e: Entry): boolean {
  return Boolean(e.with?.length) && e.resends < maxResends && !e.invalid && !e.expired && e.state.seq + m.window >= m.latest();
}

/** Whether an id that was given together with e's may still apply. This file may be a copy that lacks it. */
function justExpired(m: Machine, e: Entry): boolean {
  return m.latest() - e.state.seq > m.window && m.earliest() - e.state.seq < m.window + divide(m.grace() * 8, 5);
}

/** Has l try again later, after an answer that settled nothing, or none. */
function fail(m: Machine, f: Flight, l: Lane, a?: Answer): void {
  m.past.noteFence(a);
  const looked = f.call.kind === "look";
  if (!a) {
    l.silences++;
  } else if (looked && a.cause === "STILL_OPEN" && l.silences > 0 && l.silences % 2 === 0) {
    l.silences++;
    [l.stuck, l.trouble] = [true, silent];
  } else {
    l.failures++;
    if (a.stuck || ["RESTORING", "QUEUE_FULL", "LOCKED", "CLOCK_AHEAD", "FORBIDDEN"].includes(a.cause ?? "")) {
      [l.stuck, l.trouble] = [true, a];
    } else if (looked && (a.cause === "STILL_OPEN" || a.cause === "NEVER_ARRIVED")) {
      l.stuck = true; // It waits for the window to close.
    }
  }
  l.retryAt = f.sentAt + m.pause(l.failures + Math.max(l.silences - 1, 0), l.trouble);
}

/** If the id was superseded, a later one of the stream does the same work. A gateway may drop all cancels, so enough silences end it too. */
function cancelAnswered(m: Machine, f: Flight, ended: Stream, lineage: string, a?: Answer): void {
  const [l] = f.lanes;
  const final = a !== undefined && a.outcome !== "UNKNOWN" && a.cause !== "UNAUTHENTICATED";
  if (final) {
    l.recover();
  } else {
    fail(m, f, l, a);
  }
  if (final || l.silences >= maxMisses) {
    ended.cancelledIn.set(l.shard, lineage);
  }
}

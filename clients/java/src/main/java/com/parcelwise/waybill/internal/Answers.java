package com.parcelwise.waybill.internal;

import com.parcelwise.waybill.internal.Call.Kind;

/** What the answers to a batch mean for its writes and its lanes. */
final class Answers {
    /** The limit grows while batches are answered within the one time, and halves if they take the other. */
    private static final long QUICK_BATCH = 2 * Machine.SECOND, SLOW_BATCH = 4 * Machine.SECOND;
    /** This bounds the tries for the values of a write's parts, as a gateway may lose every answer to that write. */
    private static final int MAX_RESENDS = 3;
    /** The trouble of a lane whose look-ups are answered, and whose write is not. */
    private static final Answer SILENT =
            new Answer("UNKNOWN", "UNREACHABLE", "the cluster is in reach, but this write gets no answer: a gateway may refuse it");
    private static final Answer OVERSIZE = new Answer("INVALID", "TOO_LARGE", "the write is larger than any request that a node takes");

    private final Machine machine;
    private final Contact contact;

    Answers(Machine machine) {
        this.machine = machine;
        contact = machine.contact;
    }

    /** If the id was superseded, a later one of the stream does the same work. A gateway may drop all cancels, so enough silences end it too. */
    private void cancelAnswered(Flight flight, Answer answer) {
        Lane lane = flight.lanes.get(0);
        boolean isFinal = answer != null && !answer.outcome.equals("UNKNOWN") && !answer.because("UNAUTHENTICATED");
        if (isFinal) {
            lane.recover();
        } else {
            fail(flight, lane, answer);
        }
        if (isFinal || lane.silences >= Past.MAX_MISSES) {
            flight.ended.cancelledIn.put(lane.shard, flight.call.items.get(0).lineage);
        }
    }

    /** Lets each lane go by the first of its items that the call has left where it was. */
    void itemsAnswered(Flight flight, Answer[] answers) {
        if (flight.ended != null) {
            cancelAnswered(flight, answers[0]);
            return;
        }
        long answered = 0;
        boolean failed = false;
        for (int i = 0; i < flight.writes.size(); i++) {
            Lane lane = flight.lanes.get(i);
            boolean first = i == 0 || lane != flight.lanes.get(i - 1);
            failed &= !first;
            lane.late = machine.lateness.isLate(lane, flight.sentAt);
            if (answers[i] != null && take(flight, i, answers[i])) {
                answered += flight.writes.get(i).weight();
                if (first) {
                    lane.recover();
                    contact.dead.remove(lane.shard);
                }
                failed |= flight.writes.get(i).answer == null; // Those behind a write that left no record have only waited for it.
            } else if (!failed) {
                failed = true;
                fail(flight, lane, answers[i]);
            }
        }
        long took = machine.now - flight.sentAt;
        if (took <= QUICK_BATCH) {
            machine.limit = Math.max(machine.limit, Math.min(machine.limit + answered, Math.min(2 * machine.used, machine.maxInFlight)));
        } else if (took > SLOW_BATCH && !flight.apart) {
            machine.limit = Math.max(machine.limit / 2, machine.firstLimit);
        }
    }

    /** Returns whether an item's answer has brought its write a step on. */
    private boolean take(Flight flight, int i, Answer answer) {
        Pending write = flight.writes.get(i);
        if (Older.refusesDoubt(flight.call.items.get(i), answer)) {
            write.undoubted = true;
            return true;
        }
        if (answer.isAboutToken() && !(answer.outOfScope && flight.call.kind == Kind.SEND)) {
            return false;
        }
        if (!write.hasId()) {
            return machine.lookback.answered(flight.lanes.get(i), answer);
        }
        if (write.size > Sending.MAX_REQUEST) {
            write.invalid = OVERSIZE;
        }
        if (answer.is("EXPIRED") && flight.call.kind != Kind.LOOK) {
            write.expired = true;
        } else if (answer.is("INVALID") && flight.call.kind == Kind.SEND && !answer.because("ID_REUSED")) {
            write.invalid = answer; // That speaks of one copy. A node of another version may have taken an earlier one.
        } else if (write.invalid != null
                && (answer.because("CANCELLED") || answer.because("NEVER_ARRIVED") && !write.invalid.outOfScope || answer.is("INVALID"))) {
            write.answer = write.invalid;
            write.cancelled = answer.because("CANCELLED");
        } else if (answer.because("CANCELLED") && flight.call.kind == Kind.LOOK && !write.cancelled && flight.lanes.get(i).silences == 0) {
            write.cancelled = write.resend = true;
        } else if (answer.withoutParts && flight.call.kind == Kind.LOOK && mayTellParts(write)) {
            write.resends++;
            write.resend = true;
        } else if (answer.because("NEVER_ARRIVED") && hasJustExpired(write)) {
            write.expired = true;
            return false;
        } else if (answer.is("APPLIED") || answer.is("NOT_APPLIED") || answer.is("EXPIRED") || answer.is("INVALID")) {
            write.answer = answer;
            write.answeredUnder = contact.lineage;
            write.record.stale |= write.needsRecord();
        } else {
            return false;
        }
        return true;
    }

    /** Whether another copy may get the values of the write's parts, which a token with prefixes hides from a look-up. */
    private boolean mayTellParts(Pending write) {
        return !write.with.isEmpty() && write.resends < MAX_RESENDS && write.invalid == null && !write.expired
                && write.seq + contact.window >= contact.latest();
    }

    /** Whether an id that was given together with this one may still apply. This file may be a copy that lacks it. */
    private boolean hasJustExpired(Pending write) {
        return contact.latest() - write.seq > contact.window && contact.earliest() - write.seq < contact.window + contact.grace() * 8 / 5;
    }

    /** Has the lane try again later, after an answer that settled nothing, or null. */
    private void fail(Flight flight, Lane lane, Answer answer) {
        machine.past.noteFence(answer);
        boolean looked = flight.call.kind == Kind.LOOK;
        if (answer == null) {
            lane.silences++;
        } else if (looked && answer.because("STILL_OPEN") && lane.isTurnToLook()) {
            lane.silences++;
            lane.stuck = true;
            lane.trouble = SILENT;
        } else {
            lane.failures++;
            if (answer.stuck || answer.cause.matches("RESTORING|QUEUE_FULL|LOCKED|CLOCK_AHEAD|FORBIDDEN")) {
                lane.stuck = true;
                lane.trouble = answer;
            } else if (looked && (answer.because("STILL_OPEN") || answer.because("NEVER_ARRIVED"))) {
                lane.stuck = true; // It waits for the window to close.
            }
        }
        lane.retryAt = flight.sentAt + machine.pause(lane.failures + Math.max(lane.silences - 1, 0), lane.trouble);
    }
}

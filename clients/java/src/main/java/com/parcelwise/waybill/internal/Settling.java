package com.parcelwise.waybill.internal;

import java.util.ArrayList;
import java.util.List;

/** Does all for a lane that needs no call: it ends writes, voids ids, and takes those that the record lists. */
final class Settling {
    private static final Answer SENT_ELSEWHERE =
            new Answer("EXPIRED", "", "another copy of the outbox's file may have sent this write, under an id that is no longer known");

    private final Machine machine;

    Settling(Machine machine) {
        this.machine = machine;
    }

    void settle(Lane lane) {
        lane.givingUp.clear();
        while (!lane.writes.isEmpty()) {
            Pending first = lane.first();
            if (first.result != null) {
                passFloor(lane, 1);
                lane.writes.remove(0);
            } else if (first.hasId() && first.answer != null && first.answer.isDecision()) {
                finish(first, first.answer);
            } else if (first.hasId()) {
                if (!resolve(lane)) {
                    return;
                }
            } else if (first.record.isKnown() && first.isListed()) {
                takeListed(lane);
            } else if (first.record.isKnown() && first.givenUp) {
                finish(first, SENT_ELSEWHERE);
            } else {
                if (first.record.isKnown() && machine.lookback.wasFound(lane)) {
                    lane.givingUp.add(first);
                }
                return;
            }
        }
    }

    void takeId(Pending write) {
        write.seq = write.listedSeq;
        write.heard = write.seq; // A shard has recorded its claim, whose id is the first that it lists.
        write.lineage = write.listedLineage;
        write.isVoid = false;
        machine.contact.raiseHigh(write.seq);
        machine.save(write);
    }

    private void finish(Pending write, Answer result) {
        write.result = result;
        machine.forget(write);
        machine.save(write);
    }

    private static boolean isMarked(Stream stream) {
        return stream.name.startsWith("/~", stream.name.lastIndexOf('/'));
    }

    /** A stream without the mark is that of 1.3.0 or an earlier library. Those let a write's id stand for its floor. */
    private long olderFloor(Pending write) {
        return isMarked(write.record) || machine.contact.farAhead(write.seq) ? 0 : write.seq;
    }

    /** A shard that has evaluated a write below its floor has lost that floor's record. The write's id then takes the floor's place. */
    private void lowerFloors(Lane lane, Pending write) {
        boolean evaluated = write.answer != null && (write.answer.is("APPLIED") || write.answer.because("CONDITION_FAILED"));
        if (!evaluated || write.seq >= write.floor || !isMarked(write.record)) {
            return;
        }
        for (Pending other : lane.writes) {
            if (other.record == write.record && other.floor > write.seq) {
                other.floor = write.seq;
                machine.save(other);
            }
        }
        write.record.floors.remove(lane.shard);
    }

    /**
     * Returns the floor that the lane's first writes leave to their stream's later ones, and gives that floor to the next.
     * A floor is an id that its shard has recorded, and never a time. A node may tell a time that is fast.
     */
    private long passFloor(Lane lane, int count) {
        Stream stream = lane.first().record;
        for (Pending write : lane.writes.subList(0, count)) {
            lowerFloors(lane, write);
        }
        long floor = stream.floorIn(lane.shard);
        for (Pending write : lane.writes.subList(0, count)) {
            floor = Math.max(Math.max(floor, write.floor), Math.max(write.recordedSeq(), olderFloor(write)));
            machine.recorded = Math.max(machine.recorded, write.recordedSeq());
        }
        if (stream == machine.own) {
            stream.floors.put(lane.shard, floor);
        }
        Pending next = count < lane.writes.size() ? lane.writes.get(count) : null;
        if (next != null && next.record == stream && floor > next.floor) {
            next.floor = floor;
            machine.save(next);
        }
        return floor;
    }

    /** This is for a lane whose first id has failed. Once all its ids have answers, each is void or ends its write, in one commit. */
    private boolean resolve(Lane lane) {
        List<Pending> ids = lane.ids();
        for (Pending write : ids) {
            Answer answer = write.answer;
            if (answer == null || !write.record.isKnown() && (write.needsRecord() || answer.is("APPLIED") || answer.because("CONDITION_FAILED"))) {
                return false;
            }
        }
        if (!endOrVoid(lane, ids)) {
            return false;
        }
        List<Pending> voided = new ArrayList<>();
        for (Pending write : ids) {
            if (write.result == null) {
                voided.add(write);
            }
        }
        ids.clear();
        lane.writes.addAll(0, voided);
        lane.search = new Lookback.Search();
        return true;
    }

    private boolean endOrVoid(Lane lane, List<Pending> ids) {
        // The first says that a later write was decided, and the second that one may have been.
        // The third says that the file knows of a later record which passes nothing: a refusal, or an earlier write's new id.
        boolean passed = false, doubted = false, explained = false;
        for (Pending write : ids) {
            explained |= write.listedSeq > write.seq || write.floor > write.seq;
        }
        // A write without a result has a void id, and may have to be looked for above the floor.
        Answer[] results = new Answer[ids.size()];
        boolean[] search = new boolean[ids.size()];
        for (int i = ids.size() - 1; i >= 0; i--) {
            Pending write = ids.get(i);
            Answer answer = write.answer;
            if (answer.because("CANCELLED") || answer.is("INVALID")) {
                results[i] = answer;
                explained = true;
            } else if (!answer.isDecision() && write.listedSeq > write.seq) {
                continue;
            } else if (answer.is("EXPIRED")) {
                results[i] = answer;
                doubted = true;
            } else if (answer.isDecision() || passed) {
                results[i] = answer;
                passed = true;
            } else if (write.neverArrived()) {
                explained |= answer.because("AFTER_FAILED");
            } else if (write.lineage.equals(machine.contact.lineage) && !doubted) {
                continue; // No claim has been lost, so it has had no other id.
            } else if (explained && !doubted) {
                search[i] = true;
            } else {
                results[i] = SENT_ELSEWHERE;
                doubted = true;
            }
            if (results[i] != null && results[i].is("EXPIRED") && !write.givenUp) {
                lane.givingUp.add(write);
            }
        }
        if (!lane.givingUp.isEmpty()) {
            return false; // Another copy of the file may have heard that these never arrived.
        }
        long floor = passFloor(lane, ids.size());
        for (int i = 0; i < ids.size(); i++) {
            if (results[i] != null) {
                finish(ids.get(i), results[i]);
            } else {
                makeVoid(ids.get(i), floor, search[i]);
            }
        }
        return true;
    }

    private void makeVoid(Pending write, long floor, boolean search) {
        if (write.former == 0 && !write.lineage.isEmpty() && !write.lineage.equals(machine.contact.lineage)) {
            write.former = write.seq;
        }
        write.isVoid = true;
        write.lineage = search ? "" : write.lineage;
        write.client = "";
        write.floor = floor;
        write.answer = write.invalid = null;
        write.expired = write.cancelled = write.resend = false;
        machine.save(write);
    }

    /** Gives the writes at the lane's front the ids that the record has for them. */
    private void takeListed(Lane lane) {
        for (Pending write : lane.writes) {
            if (write.record != lane.first().record || write.hasId() || !write.isListed()) {
                break;
            }
            takeId(write);
        }
        lane.search = new Lookback.Search();
    }
}

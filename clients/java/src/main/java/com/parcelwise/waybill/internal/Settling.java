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
        machine.past.remember(write);
        machine.save(write);
    }

    static boolean isMarked(Stream stream) {
        return stream.name.startsWith("/~", stream.name.lastIndexOf('/'));
    }

    /** A stream without the mark is that of 1.3.0 or an earlier library. Those let any id of a write stand for its floor. */
    private Floor idAsFloor(Pending write) {
        if (isMarked(write.record)) {
            return new Floor(write.recordedSeq(), write.lineage.isEmpty() ? machine.contact.lineage : write.lineage);
        }
        return new Floor(machine.contact.farAhead(write.seq) ? write.recordedSeq() : write.seq, "");
    }

    /** This is for the writes of the lane's first stream. What they have heard from above the new floor is as doubtful as the old floor was. */
    void lowerFloors(Lane lane, Floor to) {
        Stream stream = lane.first().record;
        for (Pending write : lane.writes) {
            if (write.record == stream && Math.max(write.floor, write.heard) > to.seq) {
                if (write.floor > to.seq) {
                    to.giveTo(write);
                }
                write.heard = Math.min(write.heard, to.seq);
                machine.save(write);
            }
        }
        stream.floors.remove(lane.shard);
    }

    /**
     * Returns the floor that the lane's first writes leave to their stream's later ones, and gives that floor to the next.
     * A floor is an id that its shard has recorded, and never a time. A node may tell a time that is fast.
     */
    private Floor passFloor(Lane lane, int count) {
        Stream stream = lane.first().record;
        for (Pending write : lane.writes.subList(0, count)) {
            // A shard that has evaluated a write below its floor has lost that floor's record. The write's id then takes the floor's place.
            boolean evaluated = write.answer != null && (write.answer.is("APPLIED") || write.answer.because("CONDITION_FAILED"));
            if (evaluated && write.seq < write.floor && isMarked(stream)) {
                lowerFloors(lane, idAsFloor(write));
            }
        }
        Floor floor = stream.floorIn(lane.shard);
        for (Pending write : lane.writes.subList(0, count)) {
            floor = floor.raised(Floor.of(write)).raised(idAsFloor(write));
            machine.recorded = Math.max(machine.recorded, write.recordedSeq());
        }
        if (stream == machine.own) {
            stream.floors.put(lane.shard, floor);
        }
        Pending next = count < lane.writes.size() ? lane.writes.get(count) : null;
        if (next != null && next.record == stream && floor.seq > next.floor) {
            floor.giveTo(next);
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
        Floor floor = passFloor(lane, ids.size());
        for (int i = 0; i < ids.size(); i++) {
            if (results[i] != null) {
                finish(ids.get(i), results[i]);
            } else {
                makeVoid(ids.get(i), floor, search[i]);
            }
        }
        return true;
    }

    private void makeVoid(Pending write, Floor floor, boolean search) {
        if (write.former == 0 && !write.lineage.isEmpty() && !write.lineage.equals(machine.contact.lineage)) {
            write.former = write.seq;
        }
        write.isVoid = true;
        write.lineage = search ? "" : write.lineage;
        write.client = "";
        floor.giveTo(write);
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

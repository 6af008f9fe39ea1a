package com.parcelwise.waybill.internal;

/** A recovery or a restore may lose a claim, and older libraries made none. So a write of another lineage, or none, is looked for before its claim. */
final class Lookback {
    private static final long LEAST_REACH = 100 * Machine.MILLISECOND;

    /** What a lane has learnt by a look-up above a floor, which any later record of the stream shows in. */
    static final class Search {
        Stream stream;
        long floor;
        String lineage = "";
        /** The first says that outcomes are not kept as far back as the floor. */
        boolean tooOld, done, found;

        boolean isFor(Pending write) {
            return stream == write.record && floor == write.floor;
        }
    }

    private final Contact contact;
    /** How far back a write is looked for. It is halved until the cluster keeps outcomes for so long, and then falls just short of a day, or of four. */
    private long reach = 188 * Machine.HOUR;

    Lookback(Machine machine) {
        contact = machine.contact;
    }

    /** Whether the record of claims is sure to list any id that the write has had. */
    boolean isCleared(Lane lane, Pending write) {
        Search search = lane.search;
        return write.lineage.equals(contact.lineage) || search.done && !search.found && search.stream == write.record && search.lineage.equals(contact.lineage);
    }

    boolean wasFound(Lane lane) {
        return lane.search.found && lane.search.isFor(lane.first()) && !lane.first().lineage.equals(contact.lineage);
    }

    /** This is for a lane without ids. The look-up also shows when a dead shard is back. */
    boolean needsSearch(Lane lane) {
        Pending first = lane.first();
        return !first.claimed && !first.isListed() && !wasFound(lane) && (!isCleared(lane, first) || contact.dead.contains(lane.shard));
    }

    /** The item has no lineage, so that the owner judges it by its records alone. */
    Call.Item begin(Lane lane) {
        Pending first = lane.first();
        Search search = new Search();
        search.stream = first.record;
        search.floor = first.floor;
        search.lineage = contact.lineage;
        search.tooOld = first.floor == 0 || lane.search.tooOld && lane.search.isFor(first);
        lane.search = search;
        long seq = search.tooOld ? Math.max(first.floor + 1, contact.earliest() - reach) : first.floor + 1;
        return new Call.Item(first.number, first.stream, seq, "", 0);
    }

    /** Returns whether the answer has brought the search a step on. */
    boolean answered(Search search, long seq, Answer answer) {
        if (answer.because("LOST")) {
            search.found = answer.position != 0; // Below a recovery's fence nothing is SUPERSEDED, so the owner names a later record.
        } else if (answer.is("EXPIRED")) {
            long half = (contact.latest() - seq) / 2; // The device may have slept since it asked, so what is halved is the age that the id has now.
            boolean progress = !search.tooOld || half >= LEAST_REACH;
            search.tooOld = true;
            reach = Math.min(reach, Math.max(half, LEAST_REACH));
            return progress;
        } else if (!answer.because("NEVER_ARRIVED") && !answer.because("STILL_OPEN") && !answer.is("INVALID")) {
            if (!answer.is("APPLIED") && !answer.is("NOT_APPLIED")) {
                return false;
            }
            search.found = true;
        }
        search.done = true;
        search.stream.stale |= search.found; // The record may list the id by now.
        return true;
    }
}

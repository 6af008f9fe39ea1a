package com.parcelwise.waybill.internal;

/** A recovery or a restore may lose a claim, and older libraries made none. So a write of another lineage, or none, is looked for before its claim. */
final class Lookback {
    /** The lowest that a node takes. */
    private static final long MIN_SEQ = 1_577_836_800_000_000L;

    /** What a lane has learnt by a look-up above a floor, which any later record of the stream shows in. */
    static final class Search {
        /** It is null while the look-up is of the first write's former id. */
        Stream stream;
        long floor;
        String lineage = "";
        boolean done, found;
        /** These are from an answer that showed no sign. */
        long keptFrom, claimsLost;
        /** The time above which a second look-up is made, or 0. Only such a look-up finds a sign of a folded stream. */
        long again;
        /** The id of another lineage that a search without a sign has relied on, or null. It is looked up last. */
        Floor relied;
    }

    private final Machine machine;
    private final Contact contact;

    Lookback(Machine machine) {
        this.machine = machine;
        contact = machine.contact;
    }

    /** Whether the write may have been sent with no claim to show for it, and too long ago for the search to find. */
    private boolean isOutOfSight(Search search, Pending write) {
        long reached = Math.max(Math.max(write.floor, write.lineage.isEmpty() ? 0 : write.heard) - contact.lead(), 0);
        // Only its age is taken from the device's clock, and it is no younger than an id that it has had.
        long queued = write.since == 0 ? 0 : contact.earliest() - (machine.epoch + machine.now - write.since);
        long since = Math.max(reached, write.seq == 0 ? queued : Math.min(queued, write.seq));
        since = since == 0 ? write.seq : since; // Older libraries noted no age beside an id.
        return since != 0 && since < search.keptFrom && since < search.claimsLost;
    }

    /** Whether the record of claims is sure to list any id that the write has had. */
    boolean isCleared(Lane lane, Pending write) {
        Search search = lane.search;
        boolean noSign = search.done && !search.found && search.stream == write.record && search.lineage.equals(contact.lineage);
        return write.lineage.equals(contact.lineage) || noSign && !isOutOfSight(search, write);
    }

    /** Whether the first write must be given up: the search has found a sign of it, or could not have. */
    boolean wasFound(Lane lane) {
        Search search = lane.search;
        Pending first = lane.first();
        return search.stream == first.record && !first.lineage.equals(contact.lineage)
                && (search.found && search.floor == first.floor || isOutOfSight(search, first));
    }

    /** This is for a lane without ids. The look-up also shows when a dead shard is back. */
    boolean needsSearch(Lane lane) {
        Pending first = lane.first();
        return !first.claimed && !first.isListed() && !wasFound(lane) && (!isCleared(lane, first) || contact.dead.contains(lane.shard));
    }

    /** The next look-up of a search. One that looks for a sign has no lineage, so that the owner judges it by its records alone. */
    Call.Item begin(Lane lane) {
        Pending first = lane.first();
        Search search = new Search();
        search.lineage = contact.lineage;
        if (first.former != 0 && !first.absentUnder.equals(contact.lineage)) {
            lane.search = search;
            return new Call.Item(first.number, first.stream, first.former, "", 0);
        }
        Search last = lane.search;
        boolean goesOn = !last.done && last.stream == first.record && last.lineage.equals(contact.lineage);
        if (goesOn && last.relied != null) {
            return new Call.Item(first.number, first.stream, last.relied.seq, last.relied.lineage, 0);
        }
        if (goesOn && last.again != 0) {
            return new Call.Item(first.number, first.stream, last.again + 1, "", 0);
        }
        search.stream = first.record;
        search.floor = first.floor;
        lane.search = search;
        return new Call.Item(first.number, first.stream, Math.max(first.floor + 1, MIN_SEQ), "", 0);
    }

    /** Gives the first write its former id back, if that has a result. If not, none behind it has applied, as they were strict. */
    private static boolean formerAnswered(Lane lane, Answer answer) {
        Pending first = lane.first();
        if (answer.is("APPLIED") || answer.because("CONDITION_FAILED") || answer.because("CANCELLED")) {
            first.seq = first.former;
            first.lineage = "";
            first.isVoid = false;
            first.answer = answer;
        } else if (answer.is("UNKNOWN") && !answer.because("STILL_OPEN")) {
            return false;
        } else {
            first.absentUnder = lane.search.lineage;
        }
        return true;
    }

    /** The first write's floor, or else the id that has made it look young enough to be found. It is null unless it is of another lineage. */
    private Floor reliedOn(Lane lane) {
        Pending first = lane.first();
        boolean byAge = first.floor == 0 && Math.min(lane.search.keptFrom, lane.search.claimsLost) > MIN_SEQ && Settling.isMarked(first.record);
        Floor id = byAge ? new Floor(first.heard, first.lineage) : Floor.of(first);
        return id.seq < MIN_SEQ || id.lineage.isEmpty() || id.lineage.equals(contact.lineage) ? null : id;
    }

    /** Ends the search, or has it begin again from lower down. Nodes of 1.3.0 name no such place. */
    private boolean reliedAnswered(Lane lane, Answer answer) {
        if (answer.keptFrom == 0 && answer.is("UNKNOWN") && !answer.because("STILL_OPEN")) {
            return false;
        }
        Floor relied = lane.search.relied;
        if (answer.keptFrom != 0 && answer.keptFrom <= relied.seq) {
            machine.settling.lowerFloors(lane, new Floor(answer.keptFrom - 1, relied.lineage));
            lane.search = new Search();
        } else {
            lane.search.done = true;
        }
        return true;
    }

    /** Returns whether the answer has brought the search a step on. */
    boolean answered(Lane lane, Answer answer) {
        Search search = lane.search;
        if (search.stream == null) {
            return formerAnswered(lane, answer);
        }
        if (search.relied != null) {
            return reliedAnswered(lane, answer);
        }
        if (answer.is("EXPIRED")) {
            search.found = answer.position != 0; // An id that is forgotten or lost is never SUPERSEDED, so the owner names a later one.
            search.keptFrom = Math.max(search.keptFrom, answer.keptFrom);
            search.claimsLost = Math.max(search.claimsLost, answer.claimsLost);
            long heard = lane.first().heard;
            boolean mayBeFolded = heard != 0 && heard < Math.min(search.keptFrom, search.claimsLost);
            if (!search.found && search.again == 0 && search.floor == 0 && mayBeFolded) {
                search.again = heard;
                return true;
            }
        } else if (!answer.because("NEVER_ARRIVED") && !answer.because("STILL_OPEN") && !answer.is("INVALID")) {
            if (!answer.is("APPLIED") && !answer.is("NOT_APPLIED")) {
                return false;
            }
            search.found = true;
        }
        search.relied = search.found ? null : reliedOn(lane);
        search.done = search.relied == null;
        search.stream.stale |= search.found; // The record may list the id by now.
        return true;
    }
}

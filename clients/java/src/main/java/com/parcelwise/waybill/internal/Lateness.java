package com.parcelwise.waybill.internal;

import java.util.List;

/**
 * A shard may answer late without failing. Its lane would then hold all ids and all calls, as its writes are the oldest.
 * So late lanes are sent by themselves, in all calls but one, and the others may pass the limit by half.
 */
final class Lateness {
    /** A call may be out for so many microseconds before its lanes are late. They stay so until a call of theirs is quicker. */
    private static final long LATE_CALL = 500_000;
    /** A lane of at most this length is never late. It can't hold up others for long, and each id beyond the limit is one more that a disaster could expire. */
    private static final int SHORT_LANE = 64;

    /** Lanes that are not late may pass the limit by so much. */
    long spare;
    private final Machine machine;

    Lateness(Machine machine) {
        this.machine = machine;
    }

    private static boolean hasBacklog(Lane lane) {
        return lane.writes.size() > SHORT_LANE;
    }

    boolean isLate(Lane lane, long sentAt) {
        return hasBacklog(lane) && machine.now - sentAt >= LATE_CALL;
    }

    /** This follows the count of what is used. */
    void note(List<Lane> lanes) {
        for (Flight flight : machine.flights.values()) {
            if (!flight.apart && machine.now - flight.sentAt >= LATE_CALL) {
                flight.lanes.forEach(lane -> lane.late = hasBacklog(lane));
            }
        }
        long held = 0;
        for (Lane lane : lanes) {
            held += lane.late && !lane.stuck && !lane.isSlow() ? Pending.weightOf(lane.unanswered()) : 0;
        }
        spare = Math.min(held, machine.limit / 2);
    }

    /** Returns by how much a lane may pass the limit. It is null if its shard has no write. */
    long spareFor(Lane lane) {
        return lane != null && lane.late ? 0 : spare;
    }

    /** Asks for a step when a call turns late, if a lane may be waiting for its room. */
    void await(List<Lane> lanes) {
        if (machine.used < machine.limit || lanes.stream().allMatch(lane -> lane.busy || lane.late || lane.inTrouble())) {
            return;
        }
        for (Flight flight : machine.flights.values()) {
            if (!flight.apart && flight.lanes.stream().anyMatch(Lateness::hasBacklog)) {
                machine.due(flight.sentAt + LATE_CALL);
            }
        }
    }
}

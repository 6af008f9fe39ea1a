package com.parcelwise.waybill.internal;

import static com.parcelwise.waybill.internal.Machine.MILLISECOND;
import static com.parcelwise.waybill.internal.Machine.SECOND;

import java.util.HashSet;
import java.util.Set;

/** What the machine knows of the cluster. Nothing but a greeting is sent while it is out of touch. */
final class Contact {
    /**
     * For how long an answer shows that the cluster is in reach, counted from its request: the device may have slept
     * while the answer lay in a socket. It doubles on a link that is too slow for that.
     */
    private static final long FIRST_PATIENCE = 5 * SECOND, MAX_PATIENCE = 80 * SECOND;
    /**
     * A token's last moments are so long, or a quarter of its life, and a second more for the nodes' clocks.
     * An id that is made then may find the token ended, and would age until the next one came.
     */
    private static final long LAST_MOMENTS = 5 * SECOND;

    private final Machine machine;

    /** A greeting was answered, and no silence, refused token or other lineage has come since. */
    boolean greeted;
    long shards = 1, window;
    String lineage = "";
    boolean writable;
    /** The shards that the greeting called stuck, until they answer. A recovery would end their writes' ids as LOST, so those get none. */
    Set<Long> dead = new HashSet<>();
    /** The highest seq that this opening has given or taken, or time that it was told. */
    long high;
    /** The one under way. */
    Flight greeting;
    /** Why the last one failed, if a node said so. */
    Answer refusal;

    /** A node read clusterTime between askedAt and heardAt. */
    private long clusterTime, askedAt, heardAt;
    private long patience = FIRST_PATIENCE;
    /** The token's last moments are from one cluster time to the other. Calls up to tokenCall had an earlier token. */
    private long tokenFades, tokenEnds, tokenCall;
    /** A put waits for a greeting. */
    private boolean wanted;
    /** The first counts the greetings in a row that failed. */
    long missed;
    private long greetAt;

    Contact(Machine machine) {
        this.machine = machine;
    }

    void token(long issued, long expires) {
        tokenFades = expires == 0 ? 0 : expires - Math.min(LAST_MOMENTS, Math.max(expires - issued, 0) / 4);
        tokenEnds = expires == 0 ? 0 : expires + SECOND;
        greeted = false;
        tokenCall = machine.lastCall;
        greetAt = 0;
    }

    boolean inTouch() {
        return greeted && machine.now - askedAt <= patience;
    }

    /** This and latest bound cluster time, which is steered by up to 1%. */
    long earliest() {
        return clusterTime + machine.now - heardAt - (machine.now - heardAt) / 50;
    }

    long latest() {
        return clusterTime + machine.now - askedAt;
    }

    long grace() {
        return window / 15;
    }

    /** Whether cluster time has stepped back since seq was made. A new id need not be above such a one. */
    boolean farAhead(long seq) {
        return seq > latest() + 5 * SECOND + window / 30;
    }

    /** Returns seq, or what follows other if that is no lower. */
    long above(long seq, long other) {
        return other < seq || farAhead(other) ? seq : other + 1;
    }

    /** How far ahead of cluster time an id may be when a shard records it. */
    long lead() {
        return grace() + SECOND;
    }

    /** An id that no shard would take now has no record: it never arrived, or a restore has dropped it and set the time back. */
    long aboveId(long seq, long earlier) {
        // The very next ids are those that another copy of the file, or a dropped history, would have given to other writes.
        return earlier < seq || farAhead(earlier - lead()) ? seq : earlier + 1 + latest() % SECOND;
    }

    long nextSeq() {
        return above(earliest(), high);
    }

    void raiseHigh(long seq) {
        if (farAhead(high) || seq > high && !farAhead(seq)) {
            high = seq;
        }
    }

    boolean inLastMoments() {
        return latest() >= tokenFades && clusterTime < tokenEnds;
    }

    /** Asks for a greeting, unless it is needless or has just failed. Returns whether its answer is worth waiting for. */
    boolean awaitGreeting() {
        if (inTouch() || missed > 0) {
            return false;
        }
        wanted = true;
        return greeting == null || machine.now - greeting.sentAt < Machine.PUT_WAIT;
    }

    void greet() {
        boolean needed = wanted || !machine.pending.isEmpty();
        wanted = false;
        if (needed && inTouch() && inLastMoments()) {
            greeted = earliest() < tokenEnds;
            machine.due(machine.now + 250 * MILLISECOND);
        }
        if (needed && !inTouch() && greeting == null && machine.due(greetAt)) {
            greeting = new Flight(Call.Kind.GREET);
            greeting.call.client = machine.own.name;
            machine.launch(greeting);
        }
    }

    void greetingAnswered(Flight flight, Reply reply) {
        if (reply == null || reply.refusal != null || reply.now == 0 || reply.shards == 0 || reply.window == 0 || reply.lineage.isEmpty()) {
            missed++;
            refusal = reply != null && reply.refusesToken(reply.refusal) ? reply.refusal : null;
            loseTouch();
            if (flight.call.id > tokenCall) {
                greetAt = flight.sentAt + machine.pause(missed, refusal);
            }
            return;
        }
        long took = machine.now - flight.sentAt;
        // A late answer may have outlasted a sleep. Only the next one is allowed longer.
        greeted = flight.call.id > tokenCall && took <= patience;
        if (took > patience / 2) {
            patience = Math.min(2 * patience, MAX_PATIENCE);
        } else if (took <= FIRST_PATIENCE / 2) {
            patience = FIRST_PATIENCE;
        }
        missed = 0;
        refusal = null;
        window = reply.window;
        lineage = reply.lineage;
        writable = reply.writable;
        dead = new HashSet<>(reply.stuckShards);
        if (reply.shards != shards) {
            shards = reply.shards;
            machine.regroup();
        }
        heard(flight, reply);
    }

    /** Takes the time from a reply that was no refusal. */
    void heard(Flight flight, Reply reply) {
        if (!reply.lineage.isEmpty() && !reply.lineage.equals(lineage)) {
            greeted = false;
        } else if (reply.now != 0) {
            if (flight.sentAt >= askedAt) {
                clusterTime = reply.now;
                askedAt = flight.sentAt;
                heardAt = machine.now;
            }
            machine.noteStepBack();
            raiseHigh(reply.now);
        }
    }

    void loseTouch() {
        greeted = false;
        machine.limit = machine.firstLimit;
    }
}

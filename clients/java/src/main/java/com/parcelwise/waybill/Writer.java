package com.parcelwise.waybill;

import com.parcelwise.waybill.Turns.Place;
import com.parcelwise.waybill.WaybillException.Unavailable;
import java.security.SecureRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** The ids and the order of a client's own writes. */
final class Writer {
    private static final int MAX_DOUBTS = 100_000;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final String name;
    private final Transport transport;
    private final Turns turns;
    /** The writes that ended as UNKNOWN, and whether a later one has gone ahead although they could not be cancelled. */
    private final ConcurrentMap<WriteId, Boolean> doubts = new ConcurrentHashMap<>();
    /** Guarded by the turn. */
    private String identity;
    private long lastSeq;

    Writer(String name, Transport transport) {
        this.name = name;
        this.transport = transport;
        turns = new Turns(transport.monitor);
        identity = name + "/" + newTag();
    }

    /** What an identity adds to the client's name. */
    static String newTag() {
        return String.format("%016x", RANDOM.nextLong());
    }

    Outcome write(Write write, long deadline) {
        try (Place place = turns.join(write.key)) {
            try {
                place.await(deadline);
                Outcome outcome = send(stamp(write.key, deadline), write, deadline);
                // An id that was made for the cluster before a restore can't apply in this one.
                boolean outdated = outcome.cause.equals("NEVER_ARRIVED") && !outcome.id.lineage.equals(transport.clock.lineage());
                return outdated ? send(stamp(write.key, deadline), write, deadline) : outcome;
            } catch (WaybillException e) {
                place.dropLater();
                return Outcome.notSent(e.getMessage());
            }
        }
    }

    WriteId newId(String key, long deadline) throws WaybillException {
        try (Place place = turns.join(null)) {
            place.await(deadline);
            return stamp(key, deadline);
        }
    }

    Outcome retry(WriteId id, Write write, long deadline) {
        try (Place place = turns.join(null)) {
            try {
                place.await(deadline);
                for (WriteId doubt : doubts.keySet()) {
                    if (wouldPass(id, doubt)) {
                        shutOut(doubt, deadline);
                    }
                }
            } catch (Unavailable e) {
                doubts.putIfAbsent(id, false);
                return Outcome.unknown(id, e);
            }
            return send(id, write, deadline);
        }
    }

    private WriteId stamp(String key, long deadline) throws WaybillException {
        transport.refreshClock(new Patience(deadline));
        if (transport.clock.farAhead(lastSeq)) { // Time has stepped back, and an identity's seq must not.
            identity = name + "/" + newTag();
            lastSeq = 0;
        }
        shutOutDoubts(key, deadline);
        lastSeq = Math.max(lastSeq + 1, transport.clock.seq());
        return WriteId.sealed(identity, lastSeq, key, transport.clock.lineage());
    }

    /** A new write shuts out the earlier ones of its identity. For those of another, which could apply after it, that takes a cancel. */
    private void shutOutDoubts(String key, long deadline) throws WaybillException {
        for (WriteId id : doubts.keySet()) {
            boolean inTheWay = id.key.equals(key) && !id.client.equals(identity) || doubts.size() >= MAX_DOUBTS;
            if (!inTheWay) {
                continue;
            }
            shutOut(id, deadline);
            transport.refreshClock(new Patience(deadline));
        }
    }

    /** Whether doubt is an earlier write to id's key, of another identity. One from the future was made before time stepped back. */
    private boolean wouldPass(WriteId id, WriteId doubt) {
        if (!doubt.key.equals(id.key) || doubt.client.equals(id.client)) {
            return false;
        }
        boolean ahead = transport.clock.farAhead(doubt.seq);
        return ahead == transport.clock.farAhead(id.seq) ? doubt.seq < id.seq : ahead;
    }

    private void shutOut(WriteId id, long deadline) throws Unavailable {
        try {
            Settle.cancel(transport, id, patience(id, deadline));
            doubts.remove(id);
        } catch (Unavailable e) {
            if (!e.code.equals("FORBIDDEN")) {
                throw e;
            }
            doubts.put(id, true);
        }
    }

    private Outcome send(WriteId id, Write write, long deadline) {
        doubts.putIfAbsent(id, false);
        Patience patience = patience(id, deadline);
        try {
            Outcome outcome = doubts.get(id) ? Settle.cancel(transport, id, patience) : Settle.send(transport, id, write, patience);
            for (WriteId earlier : doubts.keySet()) {
                if (earlier.client.equals(id.client) && earlier.key.equals(id.key) && earlier.seq <= id.seq) {
                    doubts.remove(earlier);
                }
            }
            return outcome;
        } catch (Unavailable e) {
            return Outcome.unknown(id, e);
        }
    }

    /** A write whose time is far off does not keep the turn until then. */
    private Patience patience(WriteId id, long deadline) {
        return new Patience(deadline) {
            @Override
            boolean givesUp(Response last) {
                return last.cause.equals("CLOCK_AHEAD") && transport.clock.farAhead(id.seq);
            }
        };
    }
}

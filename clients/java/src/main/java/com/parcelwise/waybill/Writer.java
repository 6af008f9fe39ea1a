package com.parcelwise.waybill;

import com.parcelwise.waybill.Outcome.Kind;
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
    private final Jam jam;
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
        jam = new Jam(identity, transport, turns);
    }

    /** What an identity adds to the client's name. */
    static String newTag() {
        return String.format("%016x", RANDOM.nextLong());
    }

    Outcome write(Write write, long deadline) {
        try (Place place = turns.join(write.key, write.key)) {
            WriteId id;
            try {
                awaitTurn(place, deadline);
                id = stamp(place, deadline);
            } catch (WaybillException e) {
                place.dropLater();
                return new Outcome(Kind.NOT_APPLIED, null, "NOT_SENT", e.getMessage());
            }
            return send(place, id, write, deadline);
        }
    }

    WriteId newId(String key, long deadline) throws WaybillException {
        try (Place place = turns.join(null, key)) {
            awaitTurn(place, deadline);
            return stamp(place, deadline);
        }
    }

    Outcome retry(WriteId id, Write write, long deadline) {
        try (Place place = turns.join(null, id.key)) {
            try {
                awaitTurn(place, deadline);
            } catch (Unavailable e) {
                doubts.putIfAbsent(id, false);
                return Outcome.unknown(id, e);
            }
            return send(place, id, write, deadline);
        }
    }

    private void awaitTurn(Place place, long deadline) throws Unavailable {
        place.await(deadline);
        jam.enter(place, deadline);
    }

    private WriteId stamp(Place place, long deadline) throws WaybillException {
        transport.refreshClock(new Patience(deadline));
        if (transport.clock.farAhead(lastSeq)) { // Time has stepped back, and an identity's seq must not.
            identity = name + "/" + newTag();
            lastSeq = 0;
        }
        shutOutDoubts(place, deadline);
        lastSeq = Math.max(lastSeq + 1, transport.clock.now());
        return new WriteId(identity, lastSeq, place.about);
    }

    /** A new write shuts out the earlier ones of its identity. For those of another, which could apply after it, that takes a cancel. */
    private void shutOutDoubts(Place place, long deadline) throws WaybillException {
        for (WriteId id : doubts.keySet()) {
            boolean inTheWay = id.key.equals(place.about) && !id.client.equals(identity) || doubts.size() >= MAX_DOUBTS;
            if (!inTheWay) {
                continue;
            }
            try {
                Settle.cancel(transport, id, patience(place, id, deadline));
                doubts.remove(id);
            } catch (Unavailable e) {
                if (!e.code.equals("FORBIDDEN")) {
                    throw e;
                }
                doubts.put(id, true);
            }
            transport.refreshClock(new Patience(deadline));
        }
    }

    private Outcome send(Place place, WriteId id, Write write, long deadline) {
        doubts.putIfAbsent(id, false);
        Patience patience = patience(place, id, deadline);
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
    private Patience patience(Place place, WriteId id, long deadline) {
        return new Patience(deadline) {
            @Override
            boolean givesUp(Response last) throws Unavailable {
                jam.refused(place, last, deadline);
                return last.cause.equals("CLOCK_AHEAD") && transport.clock.farAhead(id.seq);
            }
        };
    }
}

package com.parcelwise.waybill;

import com.parcelwise.waybill.Turns.Place;
import com.parcelwise.waybill.Turns.Ticket;
import com.parcelwise.waybill.WaybillException.Unavailable;
import com.parcelwise.waybill.internal.KeyHash;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** The ids and the order of a client's own writes. */
final class Writer {
    private static final int MAX_DOUBTS = 100_000;
    /** The milliseconds before a cancel that has failed is made again. */
    private static final int PAUSE = 1000;
    private static final SecureRandom RANDOM = new SecureRandom();

    final Turns turns;
    private final String name;
    private final Transport transport;
    /** The writes that ended as UNKNOWN, and whether a later one has gone ahead although they could not be cancelled. */
    private final ConcurrentMap<WriteId, Boolean> doubts = new ConcurrentHashMap<>();
    /** Its keys are the shards whose doubts are being cancelled for asynchronous writes. */
    private final ConcurrentMap<Long, Boolean> clearing = new ConcurrentHashMap<>();
    /** This writer's monitor guards both. */
    private String identity;
    private long lastSeq;

    Writer(String name, Transport transport) {
        this.name = name;
        this.transport = transport;
        turns = new Turns(transport);
        identity = name + "/" + newTag();
    }

    /** What an identity adds to the client's name. */
    static String newTag() {
        return String.format("%016x", RANDOM.nextLong());
    }

    Outcome write(Write write, long deadline) {
        try (Place place = turns.join(write.key, true)) {
            try {
                place.await(deadline);
                Outcome outcome = send(stamp(place, deadline), write, place, deadline);
                // An id that was made for the cluster before a restore can't apply in this one.
                boolean outdated = outcome.cause.equals("NEVER_ARRIVED") && !outcome.id.lineage.equals(transport.clock.lineage());
                return outdated ? send(stamp(place, deadline), write, place, deadline) : outcome;
            } catch (WaybillException e) {
                place.dropLater();
                return Outcome.notSent(e.getMessage());
            }
        }
    }

    WriteId newId(String key, long deadline) throws WaybillException {
        try (Place place = turns.join(key, false)) {
            place.await(deadline);
            return stamp(place, deadline);
        }
    }

    Outcome retry(WriteId id, Write write, long deadline) {
        try (Place place = turns.join(id.key, false)) {
            try {
                place.await(deadline);
                for (WriteId doubt : doubts.keySet()) {
                    if (wouldPass(id, doubt) && sharesShard(doubt, place, deadline)) {
                        shutOut(doubt, patience(doubt, place, deadline));
                    }
                }
            } catch (Unavailable e) {
                doubts.putIfAbsent(id, false);
                return Outcome.unknown(id, e);
            }
            return send(id, write, place, deadline);
        }
    }

    /** Tells whether an asynchronous write that was made before it must wait for an earlier plain one to its shard. */
    final class Gate {
        private final long shards = transport.shards;
        private final Map<Long, Long> firsts = new HashMap<>();
        private final Map<Long, List<WriteId>> doubted = new HashMap<>();

        Gate() {
            for (Place place : turns.line()) {
                firsts.putIfAbsent(place.shard(shards), place.number);
            }
            doubts.forEach((id, overtaken) -> {
                if (!overtaken) {
                    doubted.computeIfAbsent(KeyHash.shardOf(id.key, shards), shard -> new ArrayList<>()).add(id);
                }
            });
        }

        boolean holds(Ticket ticket) {
            long shard = ticket.shard(shards);
            if (firsts.getOrDefault(shard, ticket.number) < ticket.number) {
                return true;
            }
            List<WriteId> its = doubted.get(shard);
            if (its != null && clearing.putIfAbsent(shard, true) == null) {
                Task.THREADS.execute(() -> clear(shard, ticket, its));
            }
            return its != null;
        }
    }

    private void clear(long shard, Ticket ticket, List<WriteId> ids) {
        try {
            for (WriteId id : ids) {
                if (sharesShard(id, ticket, Monitor.NEVER)) {
                    shutOut(id, new Patience(Monitor.NEVER, true));
                }
            }
        } catch (Unavailable e) {
            transport.monitor.pauseUntil(Moment.uptime() + PAUSE);
        } finally {
            clearing.remove(shard);
            turns.wakeBatches.run();
        }
    }

    private WriteId stamp(Place place, long deadline) throws WaybillException {
        while (true) {
            transport.refreshClock(new Patience(deadline));
            String own;
            synchronized (this) {
                if (transport.clock.farAhead(lastSeq)) { // Time has stepped back, and an identity's seq must not.
                    identity = name + "/" + newTag();
                    lastSeq = 0;
                }
                own = identity;
            }
            shutOutDoubts(own, place, deadline);
            synchronized (this) {
                if (identity.equals(own)) { // A call to another shard may have taken a new one meanwhile.
                    lastSeq = Math.max(lastSeq + 1, transport.clock.seq());
                    return WriteId.sealed(own, lastSeq, place.key, transport.clock.lineage());
                }
            }
        }
    }

    /** A new write shuts out the earlier ones of its identity. For those of another, which could apply after it, that takes a cancel. */
    private void shutOutDoubts(String own, Place place, long deadline) throws WaybillException {
        for (WriteId id : doubts.keySet()) {
            boolean inTheWay = !id.client.equals(own) && sharesShard(id, place, deadline) || doubts.size() >= MAX_DOUBTS;
            if (!inTheWay) {
                continue;
            }
            shutOut(id, patience(id, place, deadline));
            transport.refreshClock(new Patience(deadline));
        }
    }

    private boolean sharesShard(WriteId id, Ticket ticket, long deadline) throws Unavailable {
        long shards = id.key.equals(ticket.key) ? 1 : transport.learnShards(deadline);
        return KeyHash.shardOf(id.key, shards) == ticket.shard(shards);
    }

    /** Whether doubt is an earlier write than id, of another identity. One from the future was made before time stepped back. */
    private boolean wouldPass(WriteId id, WriteId doubt) {
        if (doubt.client.equals(id.client)) {
            return false;
        }
        boolean ahead = transport.clock.farAhead(doubt.seq);
        return ahead == transport.clock.farAhead(id.seq) ? doubt.seq < id.seq : ahead;
    }

    private void shutOut(WriteId id, Patience patience) throws Unavailable {
        try {
            Settle.cancel(transport, id, patience);
            doubts.remove(id);
        } catch (Unavailable e) {
            if (!e.code.equals("FORBIDDEN")) {
                throw e;
            }
            doubts.put(id, true);
        }
    }

    private Outcome send(WriteId id, Write write, Place place, long deadline) {
        boolean overtaken = Boolean.TRUE.equals(doubts.putIfAbsent(id, false));
        Patience patience = patience(id, place, deadline);
        try {
            Outcome outcome = overtaken ? Settle.cancel(transport, id, patience) : Settle.send(transport, id, write, patience);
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

    /** A write whose time is far off does not keep the turn until then, and one whose shard is stuck keeps only that shard's. */
    private Patience patience(WriteId id, Place place, long deadline) {
        return new Patience(deadline) {
            @Override
            boolean givesUp(Response last) throws Unavailable {
                if (last.body.optBoolean("stuck")) {
                    place.letOthersPass(deadline);
                }
                return last.cause.equals("CLOCK_AHEAD") && transport.clock.farAhead(id.seq);
            }
        };
    }
}

package com.parcelwise.waybill;

import com.parcelwise.waybill.Turns.Kind;
import com.parcelwise.waybill.Turns.Place;
import com.parcelwise.waybill.Turns.Ticket;
import com.parcelwise.waybill.WaybillException.Unavailable;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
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
    private final ConcurrentMap<WriteId, Doubt> doubts = new ConcurrentHashMap<>();
    /** Its keys are the shards whose doubts are being cancelled for asynchronous writes. */
    private final ConcurrentMap<Long, Boolean> clearing = new ConcurrentHashMap<>();
    /** This writer's monitor guards both. */
    private String identity;
    private long lastSeq;

    /** A write that ended as UNKNOWN. As a ticket it finds the shards, and has the number of the first call. */
    private static final class Doubt extends Ticket {
        final WriteId id;
        /** A later write has gone ahead, although this one could not be cancelled. */
        volatile boolean overtaken;

        Doubt(WriteId id, Write write, Place place) {
            super(id.key, write.partKeys);
            number = place.number;
            this.id = id;
        }
    }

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
        try (Place place = turns.join(write.key, write.partKeys, Kind.WRITE)) {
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
        try (Place place = turns.join(key, new ArrayList<>(), Kind.ID)) {
            place.await(deadline);
            return stamp(place, deadline);
        }
    }

    Outcome retry(WriteId id, Write write, long deadline) {
        try (Place place = turns.join(id.key, write.partKeys, Kind.RETRY)) {
            try {
                place.await(deadline);
                Ticket own = doubts.get(id), firstCall = own != null ? own : place;
                for (Doubt doubt : doubts.values()) {
                    if (isEarlier(doubt, id, firstCall) && couldCross(doubt, place, id.client, deadline)) {
                        shutOut(doubt, place, patience(doubt.id, place, deadline));
                    }
                }
            } catch (Unavailable e) {
                doubts.putIfAbsent(id, new Doubt(id, write, place));
                return Outcome.unknown(id, e);
            }
            return send(id, write, place, deadline);
        }
    }

    /** Tells whether an asynchronous write that was made before it must wait for an earlier plain one to its shards. */
    final class Gate {
        private final long shards = transport.shards;
        private final Map<Long, Long> firsts = new HashMap<>();
        private final Map<Long, List<Doubt>> doubted = new HashMap<>();

        Gate() {
            for (Place place : turns.line()) {
                holdLaterWrites(place);
            }
            for (Doubt doubt : doubts.values()) {
                if (!doubt.overtaken) {
                    doubt.shards(shards).forEach(shard -> doubted.computeIfAbsent(shard, none -> new ArrayList<>()).add(doubt));
                }
            }
        }

        boolean holds(Ticket ticket) {
            if (firsts.isEmpty() && doubted.isEmpty() || ticket.shards(shards).stream().noneMatch(shard -> holdsIn(shard, ticket))) {
                return false;
            }
            holdLaterWrites(ticket);
            return true;
        }

        private void holdLaterWrites(Ticket ticket) {
            ticket.shards(shards).forEach(shard -> firsts.merge(shard, ticket.number, Math::min));
        }

        private boolean holdsIn(long shard, Ticket ticket) {
            if (firsts.getOrDefault(shard, ticket.number) < ticket.number) {
                return true;
            }
            List<Doubt> its = doubted.get(shard);
            if (its != null && clearing.putIfAbsent(shard, true) == null) {
                Task.THREADS.execute(() -> clear(shard, ticket, its));
            }
            return its != null;
        }
    }

    private void clear(long shard, Ticket ticket, List<Doubt> its) {
        try {
            for (Doubt doubt : its) {
                if (couldCross(doubt, ticket, "", Monitor.NEVER)) {
                    shutOut(doubt, ticket, new Patience(Monitor.NEVER, true));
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
            List<Place> outdated;
            synchronized (this) {
                String lineage = transport.clock.lineage();
                outdated = turns.outdated(place, lineage);
                if (identity.equals(own) && outdated.isEmpty()) { // A call to another shard may have taken a new one meanwhile.
                    return takeId(place, lineage);
                }
            }
            turns.awaitBehind(outdated, place, deadline);
        }
    }

    private synchronized WriteId takeId(Place place, String lineage) throws Unavailable {
        for (Place other : place.kind == Kind.ID ? turns.line() : Collections.<Place>emptyList()) {
            if (other.lacksId && other.number < place.number) {
                other.givenId = takeId(other, lineage);
            }
        }
        WriteId given = place.givenId;
        place.givenId = null;
        place.lacksId = false;
        if (given == null) {
            place.lineage = lineage;
            lastSeq = Math.max(lastSeq + 1, transport.clock.seq());
            return WriteId.sealed(identity, lastSeq, place.key, lineage);
        }
        if (!given.client.equals(identity) || !given.lineage.equals(lineage)) { // A new id would put it behind the later call's.
            throw new Unavailable("TIMED_OUT", "the cluster's time or lineage has changed while the write waited with its id");
        }
        return given;
    }

    /** Cancels the earlier writes that could apply after a new one. */
    private void shutOutDoubts(String own, Place place, long deadline) throws WaybillException {
        for (Doubt doubt : doubts.values()) {
            WriteId given = place.givenId;
            if (given != null && given.client.equals(doubt.id.client) && given.seq < doubt.id.seq) {
                continue;
            }
            boolean inTheWay = couldCross(doubt, place, own, deadline) || doubts.size() >= MAX_DOUBTS;
            if (!inTheWay) {
                continue;
            }
            shutOut(doubt, place, patience(doubt.id, place, deadline));
            transport.refreshClock(new Patience(deadline));
        }
    }

    /** Whether two writes share a shard, and no owner orders them. An owner orders one identity's writes whose own keys are in its shard. */
    private boolean couldCross(Doubt doubt, Ticket ticket, String client, long deadline) throws Unavailable {
        boolean sameIdentity = doubt.id.client.equals(client);
        if (sameIdentity && doubt.keys.size() == 1 && ticket.keys.size() == 1) {
            return false;
        }
        long shards = doubt.key.equals(ticket.key) ? 1 : transport.learnShards(deadline);
        boolean isOrdered = sameIdentity && doubt.hasHomeOf(ticket, shards);
        return !isOrdered && !Collections.disjoint(doubt.shards(shards), ticket.shards(shards));
    }

    /** An id from the future was made before time stepped back. */
    private boolean isEarlier(Doubt doubt, WriteId id, Ticket firstCall) {
        if (isBatched(doubt.id) != isBatched(id)) { // An asynchronous write may get its id after a later plain one.
            return doubt.number < firstCall.number;
        }
        boolean ahead = transport.clock.farAhead(doubt.id.seq);
        return ahead == transport.clock.farAhead(id.seq) ? doubt.id.seq < id.seq : ahead;
    }

    private static boolean isBatched(WriteId id) {
        return id.client.startsWith("~", id.client.lastIndexOf('/') + 1);
    }

    /** Settles a write for the sake of a later one, but never while the caller of an earlier call waits for it. */
    private void shutOut(Doubt doubt, Ticket ticket, Patience patience) throws Unavailable {
        turns.awaitCancel(doubt, ticket, patience.deadline);
        if (!doubts.containsKey(doubt.id)) {
            return;
        }
        try {
            Settle.cancel(transport, doubt.id, null, patience);
            doubts.remove(doubt.id);
        } catch (Unavailable e) {
            if (!e.code.equals("FORBIDDEN") && !e.code.equals("MALFORMED")) { // No later try would fare better.
                throw e;
            }
            doubt.overtaken = true;
        }
    }

    private Outcome send(WriteId id, Write write, Place place, long deadline) {
        Doubt known = doubts.putIfAbsent(id, new Doubt(id, write, place));
        boolean overtaken = known != null && known.overtaken;
        Patience patience = patience(id, place, deadline);
        try {
            Outcome outcome = overtaken ? Settle.cancel(transport, id, write, patience) : Settle.send(transport, id, write, patience);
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

    /** A write whose time is far off does not keep the turn until then, and one that is stuck or locked keeps only its shards'. */
    private Patience patience(WriteId id, Place place, long deadline) {
        return new Patience(deadline) {
            @Override
            boolean givesUp(Response last) throws Unavailable {
                if (last.body.optBoolean("stuck") || last.cause.equals("LOCKED")) {
                    place.letOthersPass(deadline);
                }
                return last.cause.equals("CLOCK_AHEAD") && transport.clock.farAhead(id.seq);
            }
        };
    }
}

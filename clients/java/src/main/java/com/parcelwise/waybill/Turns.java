package com.parcelwise.waybill;

import com.parcelwise.waybill.WaybillException.Unavailable;
import com.parcelwise.waybill.internal.KeyHash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Calls take turns, first come, first served. Only those of a shard that is stuck let other shards' pass. */
final class Turns {
    private static final int TICK = 1000;
    /** So many of the oldest asynchronous writes show which shard has filled their queue. */
    private static final int OLDEST = 16;

    /** The sender of the asynchronous writes sets these: what has it look at the line again, and whether some of them are in trouble. */
    volatile Runnable wakeBatches = () -> { };
    volatile boolean batchesTroubled;
    /** It also tells which shards it has found slow or stuck. */
    volatile Set<Long> slowShards = Collections.emptySet();
    private final Transport transport;
    private final Monitor monitor;
    /** The monitor guards these. The second has the asynchronous writes that have no outcome, in order. */
    private final List<Place> line = new ArrayList<>();
    private final Set<Ticket> batched = new LinkedHashSet<>();
    private long last;

    /**
     * An id may be for a write with a part in any shard. After a restart only the seqs tell the order
     * of plain writes, so a call that takes one first gives one to every earlier write that lacks it.
     */
    enum Kind { WRITE, RETRY, ID }

    /** Where a call stands among all of its client's, plain or asynchronous. */
    static class Ticket {
        final String key;
        /** Its own comes first, and then those of its parts. */
        final List<String> keys;
        long number;

        Ticket(String key, List<String> partKeys) {
            this.key = key;
            keys = new ArrayList<>(partKeys);
            keys.add(0, key);
        }

        final boolean hasHomeOf(Ticket other, long count) {
            return KeyHash.shardOf(key, count) == KeyHash.shardOf(other.key, count);
        }

        /** One for each key. */
        final List<Long> shards(long count) {
            List<Long> shards = new ArrayList<>();
            for (String each : keys) {
                shards.add(KeyHash.shardOf(each, count));
            }
            return shards;
        }
    }

    Turns(Transport transport) {
        this.transport = transport;
        monitor = transport.monitor;
    }

    Place join(String key, List<String> partKeys, Kind kind) {
        Place place = new Place(key, partKeys, kind);
        synchronized (monitor) {
            place.number = ++last;
            line.add(place);
        }
        return place;
    }

    List<Place> line() {
        synchronized (monitor) {
            return new ArrayList<>(line);
        }
    }

    /** Returns what offer does, which is whether the write was taken. */
    boolean joinBatched(Ticket ticket, Monitor.Condition offer) {
        synchronized (monitor) {
            ticket.number = ++last;
            return offer.holds() && batched.add(ticket);
        }
    }

    /** Whether most of the oldest asynchronous writes wait for one shard, or for slow ones, and the ticket's write would not. */
    boolean avoidsSlowShard(Ticket ticket) {
        long shards = transport.shards;
        List<Long> changed = new ArrayList<>();
        Set<Long> foundSlow = slowShards;
        int count = 0, waiting = 0;
        synchronized (monitor) {
            for (Iterator<Ticket> oldest = batched.iterator(); count < OLDEST && oldest.hasNext(); count++) {
                Set<Long> its = new HashSet<>(oldest.next().shards(shards));
                changed.addAll(its);
                waiting += Collections.disjoint(foundSlow, its) ? 0 : 1;
            }
        }
        Set<Long> slow = 2 * waiting > count ? new HashSet<>(foundSlow) : new HashSet<>();
        for (Long shard : changed) {
            if (2 * Collections.frequency(changed, shard) > count) {
                slow.add(shard);
            }
        }
        return !slow.isEmpty() && Collections.disjoint(slow, ticket.shards(shards));
    }

    void endBatched(Ticket ticket) {
        synchronized (monitor) {
            if (batched.remove(ticket) && !line.isEmpty()) {
                monitor.notifyAll();
            }
        }
    }

    /** A cancel also shuts out the earlier writes of its shard. So it waits for the calls there that are ahead of the ticket. */
    void awaitCancel(Ticket doubt, Ticket ticket, long deadline) throws Unavailable {
        List<Place> ahead = new ArrayList<>();
        for (Place other : line()) {
            if (other.number < ticket.number && other.hasHomeOf(doubt, transport.learnShards(deadline))) {
                ahead.add(other);
            }
        }
        awaitBehind(ahead, ticket, deadline);
    }

    /** The earlier writes whose ids are of another lineage. They may be issued again, so a call for an id must wait for them. */
    List<Place> outdated(Place place, String lineage) {
        List<Place> found = new ArrayList<>();
        for (Place other : place.kind == Kind.ID ? line() : Collections.<Place>emptyList()) {
            if (other.kind == Kind.WRITE && other.number < place.number && other.lineage != null && !other.lineage.equals(lineage)) {
                found.add(other);
            }
        }
        return found;
    }

    void awaitBehind(List<Place> ahead, Ticket ticket, long deadline) throws Unavailable {
        if (!ahead.isEmpty() && ticket instanceof Place) {
            ((Place) ticket).letOthersPass(deadline);
        }
        if (!monitor.await(() -> Collections.disjoint(line, ahead), deadline)) {
            throw new Unavailable("TIMED_OUT", "the call ended behind an earlier one, or the client is closed");
        }
    }

    /** That of a plain call. */
    final class Place extends Ticket implements AutoCloseable {
        final Kind kind;
        /** It is that of a new write, which has no id yet. */
        volatile boolean lacksId;
        /** What a later call for an id has given it, until it uses that. */
        volatile WriteId givenId;
        /** That of the id of a new write, once it has one. */
        volatile String lineage;
        private volatile boolean dropped, stuck;

        private Place(String key, List<String> partKeys, Kind kind) {
            super(key, partKeys);
            this.kind = kind;
            lacksId = kind == Kind.WRITE;
        }

        /** Returns when the call has the turn, and the earlier asynchronous writes to its shards have their outcomes. */
        void await(long deadline) throws Unavailable {
            check(monitor.await(() -> dropped || hasTurn(), deadline));
            // An invalid one may end before an earlier one that needs a new id.
            for (Ticket before; !dropped && (before = lastBatched(deadline)) != null; ) {
                awaitEnd(before, deadline);
            }
            check(true);
        }

        private void awaitEnd(Ticket before, long deadline) throws Unavailable {
            while (!monitor.await(() -> dropped || !batched.contains(before), Math.min(deadline, Moment.uptime() + TICK))) {
                check(!monitor.stopped() && Moment.uptime() < deadline);
                if (batchesTroubled) {
                    letOthersPass(deadline);
                }
            }
        }

        void letOthersPass(long deadline) throws Unavailable {
            if (!stuck) {
                transport.learnShards(deadline);
                monitor.change(() -> stuck = true);
            }
        }

        /** Ends the writes to its keys that wait behind one that was not sent. */
        void dropLater() {
            monitor.change(() -> {
                if (!dropped) { // Else those that came since are issued again, in order.
                    Set<String> unsent = new HashSet<>(keys);
                    for (Place later : line.subList(line.indexOf(this), line.size())) {
                        if (later.kind == Kind.WRITE && !Collections.disjoint(unsent, later.keys)) {
                            later.dropped = true;
                            unsent.addAll(later.keys);
                        }
                    }
                }
            });
        }

        @Override
        public void close() {
            monitor.change(() -> line.remove(this));
            wakeBatches.run();
        }

        private void check(boolean inTime) throws Unavailable {
            if (!inTime) {
                throw new Unavailable("TIMED_OUT", "the call ended before its turn, or the client is closed");
            }
            if (dropped) {
                throw new Unavailable("TIMED_OUT", "an earlier write to this key was not sent, and this one would have overtaken it");
            }
        }

        private boolean hasTurn() {
            long shards = transport.shards;
            Set<Long> stuckShards = new HashSet<>();
            for (Place other : line) {
                boolean isBehind = !stuckShards.isEmpty() && !Collections.disjoint(stuckShards, other.shards(shards));
                if (!isBehind && (other == this || !other.stuck)) {
                    return other == this;
                }
                stuckShards.addAll(other.shards(shards));
            }
            return false;
        }

        /** Returns null if there is none. */
        private Ticket lastBatched(long deadline) throws Unavailable {
            List<Ticket> all;
            synchronized (monitor) {
                all = new ArrayList<>(batched);
            }
            if (all.isEmpty()) {
                return null;
            }
            long shards = transport.learnShards(deadline);
            List<Long> own = shards(shards);
            for (int i = all.size() - 1; i >= 0; i--) {
                Ticket other = all.get(i);
                if (other.number < number && !Collections.disjoint(own, other.shards(shards))) {
                    return other;
                }
            }
            return null;
        }
    }
}

package com.parcelwise.waybill;

import com.parcelwise.waybill.WaybillException.Unavailable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A node takes seconds to say that a shard is dead. So once one is, an outbox looks for others among the writes behind it, several at once. */
final class Scouts {
    /** So many look, and begin for so many milliseconds. */
    private static final int SCOUTS = 12, SCOUTING = 3000;

    interface Writes {
        Entry unsettled(long after, long last) throws IOException;
    }

    private final Courier courier;
    private final Writes writes;
    private final Set<Integer> seen;
    private final long last, end = Moment.uptime() + SCOUTING;
    private long after;

    Scouts(Courier courier, Writes writes, long after, long last, Set<Integer> stuck) {
        this.courier = courier;
        this.writes = writes;
        this.after = after;
        this.last = last;
        seen = Collections.synchronizedSet(new HashSet<>(stuck));
    }

    /** A scout's failure is dropped, as the sender will meet it too. */
    Map<Integer, Unavailable> findDead(Monitor monitor) {
        List<Task<Unavailable>> scouts = new ArrayList<>();
        while (scouts.size() < SCOUTS) {
            scouts.add(new Task<>(monitor, this::findOne));
        }
        Map<Integer, Unavailable> dead = new HashMap<>();
        for (Task<Unavailable> scout : scouts) {
            if (monitor.await(() -> scout.done, Monitor.NEVER) && scout.result != null) {
                dead.put(scout.result.shard, scout.result);
            }
        }
        return dead;
    }

    private Unavailable findOne() throws IOException {
        for (Entry entry = next(); entry != null; entry = next()) {
            Unavailable dead = seen.add(courier.shardOf(entry.write.key)) ? courier.noOwner(entry.write.key) : null;
            if (dead != null) {
                return dead;
            }
        }
        return null;
    }

    private synchronized Entry next() throws IOException {
        Entry entry = Moment.uptime() < end ? writes.unsettled(after, last) : null;
        after = entry == null ? last : entry.number;
        return entry;
    }
}

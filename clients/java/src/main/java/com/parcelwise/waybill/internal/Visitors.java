package com.parcelwise.waybill.internal;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** A write with parts visits other shards than its home, where no owner keeps its order. So the machine keeps that order. */
final class Visitors {
    private final Machine machine;
    /** By shard and oldest first, the unsettled writes that have a part there and another home. */
    private final Map<Long, Set<Pending>> byShard = new HashMap<>();

    Visitors(Machine machine) {
        this.machine = machine;
    }

    void clear() {
        byShard.clear();
    }

    /** Lists a write in the shards of its parts, apart from its home. */
    void add(Pending write) {
        write.visits.clear();
        for (String key : write.with) {
            long shard = machine.shardOf(key);
            if (!byShard.containsKey(shard)) {
                byShard.put(shard, new LinkedHashSet<>());
            }
            if (shard != write.home && byShard.get(shard).add(write)) {
                write.visits.add(shard);
            }
        }
    }

    void remove(Pending write) {
        for (long shard : write.visits) {
            byShard.get(shard).remove(write);
        }
    }

    /** Whether an earlier write has another home, and shares a shard with this one. Then this one gets no id yet. */
    boolean wouldCross(Pending write) {
        for (long shard : write.visits) {
            Lane lane = machine.lanes.get(shard);
            if (isVisited(shard, write) || lane != null && lane.first().number < write.number) {
                return true;
            }
        }
        return isVisited(write.home, write);
    }

    private boolean isVisited(long shard, Pending write) {
        for (Pending other : byShard.containsKey(shard) ? byShard.get(shard) : Collections.<Pending>emptySet()) {
            if (other.home != write.home || other == write) {
                return other.number < write.number;
            }
        }
        return false;
    }
}

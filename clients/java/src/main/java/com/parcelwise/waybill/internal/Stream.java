package com.parcelwise.waybill.internal;

import java.util.HashMap;
import java.util.Map;

/** What the machine knows of one record of claims. It starts out empty: if that is wrong, the first claim fails. */
final class Stream {
    final String name;
    /** Counts the claims that are known. */
    long claims;
    /** The random value of the latest. A count alone would not do, as a restore repeats it. */
    String last = "";
    /** The first says that the record must be read before it is relied on. */
    boolean stale, busy;
    long claimedAt, failures, retryAt;
    Answer trouble;
    /** The floor of a new write, by shard. It is kept only while the stream takes new writes. */
    final Map<Long, Floor> floors = new HashMap<>();
    /** The highest number of its writes that have ended, and a count of failed calls. */
    long through, misses;
    /** The lineage of this opening's last farewell. */
    String toldUnder = "";
    /** It is where its next farewell goes on, if the last had no room for all, or 0. */
    long toldBelow;
    /** By shard, the lineage of the cancel that stands in for its farewell. */
    final Map<Long, String> cancelledIn = new HashMap<>();

    Stream(String name) {
        this.name = name;
    }

    Floor floorIn(long shard) {
        Floor floor = floors.get(shard);
        return floor == null ? Floor.NONE : floor;
    }

    boolean isKnown() {
        return !stale && !busy;
    }
}

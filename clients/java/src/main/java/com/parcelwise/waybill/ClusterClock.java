package com.parcelwise.waybill;

/** Cluster time. It is never taken from the device's wall clock, which may be wrong by days. */
final class ClusterClock {
    /** A sample of cluster time is used for this many milliseconds. */
    static final long FRESH_FOR = 1000;

    private long now, heard;
    /** The default stands until a node has told it, as a gateway may drop that header. */
    private long window = 900;
    /** The highest time that was told, unless the time has since stepped back by more than clocks can leap. */
    private long highest;
    private Moment asked;
    private String lineage = "";

    /** Takes the time from the answer to a request that was sent at the given moment. */
    synchronized void hear(Response answer, Moment asked) {
        long now = answer.now;
        window = answer.window != 0 ? answer.window : window;
        if (now > this.now || now != 0 && asked.uptime >= this.asked.uptime) {
            stayAbove(now);
            this.now = now;
            this.asked = asked;
            heard = Moment.uptime();
            lineage = answer.lineage.isEmpty() ? lineage : answer.lineage;
        }
    }

    /** Takes a time that was told to any call, so that no later id is earlier. */
    synchronized void stayAbove(long told) {
        long behind = highest - told, maxLeap = 5_000_000 + 1_000_000 * window / 30;
        highest = told == 0 || behind > 0 && behind < maxLeap ? highest : told;
    }

    synchronized long highest() {
        return highest;
    }

    /** The one that was last told with the time. */
    synchronized String lineage() {
        return lineage;
    }

    /** Counted from the request, as its answer may have lain in the socket while the device slept. */
    synchronized long age() {
        return asked == null ? Long.MAX_VALUE : asked.age();
    }

    /** Microseconds since 1970. It runs a little slow, so that it does not get ahead of the cluster. */
    synchronized long now() {
        return now + 980 * (Moment.uptime() - heard);
    }

    /** The time for a new id. A backup keeps the order only if none is earlier than a time that was told. */
    synchronized long seq() {
        return Math.max(highest, now());
    }

    /** Whether seq is surely over 5 s ahead of the time for a new id. That takes a step back. */
    synchronized boolean farAhead(long seq) {
        return (seq - highest) / 1000 - 5000 > age();
    }
}

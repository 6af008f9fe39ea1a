package com.parcelwise.waybill;

/** Cluster time. It is never taken from the device's wall clock, which may be wrong by days. */
final class ClusterClock {
    /** A sample of cluster time is used for this many milliseconds. */
    static final long FRESH_FOR = 1000;

    private long now, heard;
    private Moment asked;

    /** Takes the time from the answer to a request that was sent at the given moment. */
    synchronized void hear(long now, Moment asked) {
        long behind = this.now - now;
        if (behind < 0 || now != 0 && asked.uptime >= this.asked.uptime) {
            // Nodes differ, by seconds if a clock has leapt, and a backup keeps the order only if no seq is earlier than a time that was told.
            this.now = behind > 0 && behind < 5_000_000 ? this.now : now;
            this.asked = asked;
            heard = Moment.uptime();
        }
    }

    /** Counted from the request, as its answer may have lain in the socket while the device slept. */
    synchronized long age() {
        return asked == null ? Long.MAX_VALUE : asked.age();
    }

    /** Microseconds since 1970. It runs a little slow, so that it does not get ahead of the cluster. */
    synchronized long now() {
        return now + 980 * (Moment.uptime() - heard);
    }

    /** Whether a write would surely wait over 5 s for cluster time to reach seq. That takes a step back. */
    synchronized boolean farAhead(long seq) {
        return (seq - now) / 1000 - 5000 > age();
    }
}

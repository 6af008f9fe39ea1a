package com.parcelwise.waybill;

import java.lang.reflect.Method;

/** Cluster time. The device's wall clock is never read, as it may be wrong by days. */
final class ClusterClock {
    /** A sample of cluster time is used for this many milliseconds. */
    private static final long FRESH_FOR = 1000;
    /** Android's clock that counts through sleep, or null on other systems. */
    private static final Method ELAPSED_REALTIME = findElapsedRealtime();

    private long now, asked, heard;

    /** Milliseconds on a clock that is never set. */
    static long uptime() {
        try {
            return ELAPSED_REALTIME == null ? System.nanoTime() / 1_000_000 : (Long) ELAPSED_REALTIME.invoke(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Method findElapsedRealtime() {
        try {
            return Class.forName("android.os.SystemClock").getMethod("elapsedRealtime");
        } catch (ReflectiveOperationException notAndroid) {
            return null;
        }
    }

    /** Takes the time from the answer to a request that was sent at the given uptime. */
    synchronized void hear(long now, long asked) {
        if (now != 0) {
            this.now = now;
            this.asked = asked;
            heard = uptime();
        }
    }

    /** Counted from the request, as its answer may have lain in the socket while the device slept. */
    synchronized boolean fresh() {
        return now != 0 && uptime() - asked < FRESH_FOR;
    }

    /** Microseconds since 1970. It runs a little slow, so that it does not get ahead of the cluster. */
    synchronized long now() {
        return now + 980 * (uptime() - heard);
    }
}

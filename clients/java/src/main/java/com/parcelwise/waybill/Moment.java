package com.parcelwise.waybill;

import java.lang.reflect.Method;

/** A reading of the device's own clocks. Times are in milliseconds. */
final class Moment {
    /** Android's clock that counts through sleep, or null on other systems. */
    private static final Method ELAPSED_REALTIME = findElapsedRealtime();
    static final boolean ON_ANDROID = ELAPSED_REALTIME != null;

    /** The JVM's clocks part by more than the first only if it has slept. That counts as at least the second, so that no earlier answer is relied on. */
    private static final long LEAST_GAP = 250, LEAST_SLEEP = 100_000;
    private static long lastLead = System.currentTimeMillis() - uptime(), slept;
    private static final long START = rawMicros() - 1;

    final long uptime = uptime();
    private final long wall = System.currentTimeMillis();

    /** The JVM's steady clock stops in a sleep, which then shows only on its wall clock. If that was set, a moment merely seems old. */
    long age() {
        return Math.max(uptime() - uptime, ON_ANDROID ? 0 : System.currentTimeMillis() - wall);
    }

    /** A clock that is never set. */
    static long uptime() {
        try {
            return ON_ANDROID ? (Long) ELAPSED_REALTIME.invoke(null) : System.nanoTime() / 1_000_000;
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Microseconds, from above 0, by a clock that counts through sleep and never goes back. It may run ahead, as age does. */
    static synchronized long micros() {
        if (!ON_ANDROID) {
            long lead = System.currentTimeMillis() - uptime();
            slept += lead - lastLead > LEAST_GAP ? Math.max(lead - lastLead, LEAST_SLEEP) : 0;
            lastLead = lead;
        }
        return rawMicros() - START + 1000 * slept;
    }

    private static long rawMicros() {
        return ON_ANDROID ? 1000 * uptime() : System.nanoTime() / 1000;
    }

    private static Method findElapsedRealtime() {
        try {
            return Class.forName("android.os.SystemClock").getMethod("elapsedRealtime");
        } catch (ReflectiveOperationException notAndroid) {
            return null;
        }
    }
}

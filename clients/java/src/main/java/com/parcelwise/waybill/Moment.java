package com.parcelwise.waybill;

import java.lang.reflect.Method;

/** A reading of the device's own clocks. Times are in milliseconds. */
final class Moment {
    /** Android's clock that counts through sleep, or null on other systems. */
    private static final Method ELAPSED_REALTIME = findElapsedRealtime();
    static final boolean ON_ANDROID = ELAPSED_REALTIME != null;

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

    private static Method findElapsedRealtime() {
        try {
            return Class.forName("android.os.SystemClock").getMethod("elapsedRealtime");
        } catch (ReflectiveOperationException notAndroid) {
            return null;
        }
    }
}

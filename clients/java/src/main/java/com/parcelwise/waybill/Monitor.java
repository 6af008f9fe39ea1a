package com.parcelwise.waybill;

/** Waits that a deadline, an interrupt or a close ends. */
final class Monitor {
    static final long NEVER = Long.MAX_VALUE / 2;

    interface Condition {
        boolean holds();
    }

    private volatile boolean closed;

    synchronized void close() {
        closed = true;
        notifyAll();
    }

    boolean stopped() {
        return closed || Thread.currentThread().isInterrupted();
    }

    synchronized void change(Runnable change) {
        change.run();
        notifyAll();
    }

    /** Returns whether the condition came true first. */
    synchronized boolean await(Condition done, long deadline) {
        while (!stopped()) {
            if (done.holds()) {
                return true;
            }
            long left = deadline - Moment.uptime();
            if (left <= 0) {
                break;
            }
            try {
                wait(deadline == NEVER ? 0 : Math.min(left, Integer.MAX_VALUE));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
        return false;
    }

    void pauseUntil(long deadline) {
        await(() -> false, deadline);
    }
}

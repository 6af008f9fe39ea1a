package com.parcelwise.waybill;

import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** Work that may block where no time-out or interrupt reaches, on a thread of its own, so that its caller can give up. */
final class Task<T> {
    static final Executor THREADS = Executors.newCachedThreadPool(daemons("waybill"));

    T result;
    Exception failure;
    /** The monitor is notified when this is set. */
    volatile boolean done;

    Task(Monitor monitor, Callable<T> work) {
        THREADS.execute(() -> {
            try {
                result = work.call();
            } catch (Exception e) {
                failure = e;
            }
            monitor.change(() -> done = true);
        });
    }

    static ThreadFactory daemons(String name) {
        return work -> {
            Thread thread = new Thread(work, name);
            thread.setDaemon(true);
            return thread;
        };
    }
}

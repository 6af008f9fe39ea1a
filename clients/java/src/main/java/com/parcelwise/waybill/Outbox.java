package com.parcelwise.waybill;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.TimeUnit;

/**
 * Takes writes while offline, and applies each once and in order, however often the program is killed.
 *
 * <p>It sends in batches, on a thread of its own, and closes the storage and the client when it is closed. One process may have
 * the file open. docs/clients/outbox.md says what becomes of a file that is restored or copied.
 */
public final class Outbox implements Closeable {
    public static final int MAX_WRITES = 100_000;

    /** The end of a queued write. Its outcome is never UNKNOWN. */
    public static final class Settled {
        public final long number;
        public final String note;
        public final Outcome outcome;

        Settled(Entry entry) {
            number = entry.state.number;
            note = entry.note;
            outcome = entry.outcome();
        }
    }

    /** The outbox's file can't be trusted, so nothing more is sent from it. */
    public static final class Damaged extends IOException {
        private static final long serialVersionUID = 1;

        Damaged(String message) {
            super(message);
        }
    }

    /** The outbox did not take the write. Forget some results first, or make room on its disk. */
    public static final class Full extends IOException {
        private static final long serialVersionUID = 1;

        Full(String message) {
            super(message);
        }
    }

    /** The disk failed in a put, which may have been queued all the same. Don't put it again until last has said that it was not. */
    public static final class InDoubt extends IOException {
        private static final long serialVersionUID = 1;

        InDoubt(IOException cause) {
            super("the outbox's disk failed in a commit: " + cause.getMessage(), cause);
        }
    }

    /** Another process has the outbox's file, or this one has it open already. */
    public static final class Locked extends IOException {
        private static final long serialVersionUID = 1;

        Locked(String message) {
            super(message);
        }
    }

    /** Its monitor guards it. */
    private final Queue queue;
    private final Client client;
    private final FileDispatcher dispatcher;

    public Outbox(Storage storage, Client client) throws IOException {
        this.client = client;
        queue = new Queue(storage);
        try {
            dispatcher = new FileDispatcher(queue, client);
        } catch (IOException | RuntimeException e) {
            queue.close();
            throw e;
        }
    }

    /**
     * Queues a write and returns its number, once it is on disk. The note comes back with its result.
     * If it throws anything but {@link InDoubt}, it has queued nothing.
     *
     * <p>Unless the device is known to be offline, it may wait 0.25 s for a node's answer, so as to save the write with its id.
     * Puts on several threads share a sync.
     */
    public long put(Write write, String note) throws IOException {
        return dispatcher.put(write, note == null ? "" : Checks.text(note));
    }

    /** The number of the latest write, which tells whether a put that was killed or in doubt took effect. */
    public long last() throws IOException {
        synchronized (queue) {
            return queue.last();
        }
    }

    /** Returns one write's result, when it has one. */
    public Settled await(long number) throws IOException, InterruptedException {
        return await(number, Long.MAX_VALUE, TimeUnit.MILLISECONDS);
    }

    /** Returns one write's result, or null if it has none by then. */
    public Settled await(long number, long timeout, TimeUnit unit) throws IOException, InterruptedException {
        long deadline = Moment.uptime() + Math.min(unit.toMillis(timeout), Monitor.NEVER);
        synchronized (queue) {
            while (true) {
                if (!dispatcher.isSending(number)) {
                    Entry entry = queue.get(number);
                    if (entry == null) {
                        throw new NoSuchElementException("the outbox has no write " + number);
                    }
                    if (entry.isSettled()) {
                        return new Settled(entry);
                    }
                    dispatcher.checkDamage(number);
                }
                long left = deadline - Moment.uptime();
                if (left <= 0) {
                    return null;
                }
                queue.wait(Math.min(left, Integer.MAX_VALUE));
            }
        }
    }

    /** Returns the oldest results. Each comes again, also after a restart, until it is forgotten. */
    public List<Settled> results(int limit) throws IOException {
        List<Settled> results = new ArrayList<>();
        synchronized (queue) {
            queue.select("settled = 1", limit, entry -> results.add(new Settled(entry)));
        }
        return results;
    }

    /** Drops a result, which makes room. It passes over a number that has none. */
    public void forget(long number) throws IOException {
        forget(new long[] {number});
    }

    /** Drops many results, with few syncs. After an error it may have dropped some. */
    public void forget(long... numbers) throws IOException {
        synchronized (queue) {
            queue.forget(numbers);
        }
    }

    /** Why writes are not going out, or null. Being offline counts only after 30 s. */
    public Exception trouble() {
        return dispatcher.trouble();
    }

    /** Stops sending. What is unsettled goes on when the file is next opened. */
    @Override
    public void close() throws IOException {
        client.close();
        dispatcher.closeFile();
    }
}

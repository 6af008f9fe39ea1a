package com.parcelwise.waybill;

import com.parcelwise.waybill.WaybillException.Unavailable;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Takes writes while offline, and applies each once and in order, however often the program is killed.
 *
 * <p>It sends on a thread of its own, and closes the storage and the client when it is closed. One process may have
 * the file open. Don't restore the file from a backup or copy it to another device: see docs/clients/outbox.md.
 */
public final class Outbox implements Closeable {
    public static final int MAX_WRITES = 100_000;
    /** The client waits out the network by itself. Pauses grow only for a refusal, and for the disk. */
    private static final int FIRST_PAUSE = 250, MAX_PAUSE = 30_000;
    /** A refusal of one shard's writes must not keep new ones to other shards waiting for longer than this. */
    private static final int MAX_SHARD_PAUSE = 3000;
    private static final String REFUSALS = "UNAUTHENTICATED|FORBIDDEN|MALFORMED|EXPIRED";

    /** The end of a queued write. Its outcome is never UNKNOWN. */
    public static final class Settled {
        public final long number;
        public final String note;
        public final Outcome outcome;

        Settled(Entry entry) {
            number = entry.number;
            note = entry.note;
            outcome = entry.outcome;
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

    /** Guarded by this outbox's monitor, which is notified of each change. */
    private final Queue queue;
    /** A monitor would let the last comer go first. */
    private final Lock puts = new ReentrantLock(true);
    private final Client client;
    private final Courier courier;
    private volatile Exception trouble;
    /** The shards that are stuck, the shards of the keys that wait for them, and those that may be passed if they are stuck. */
    private final Map<Integer, Unavailable> stuck = new LinkedHashMap<>();
    private final Map<String, Integer> shards = new HashMap<>();
    private final Set<Integer> passable = new HashSet<>();
    /** The stuck shard that this round tries again, and the number of the write that it has come to. */
    private Integer retried;
    private long reached;

    public Outbox(Storage storage, Client client) throws IOException {
        this.queue = new Queue(storage);
        this.client = client;
        courier = new Courier(client.name, client.transport, this::save);
        Thread sender = new Thread(this::send, "waybill outbox");
        sender.setDaemon(true);
        sender.start();
    }

    /**
     * Queues a write and returns its number, once it is on disk. The note comes back with its result.
     * If it throws anything but {@link InDoubt}, it has queued nothing.
     */
    public long put(Write write, String note) throws IOException {
        Entry entry = new Entry();
        entry.write = write;
        entry.note = note == null ? "" : Checks.text(note);
        entry.client = courier.newIdentity();
        puts.lock();
        try {
            synchronized (this) {
                notifyAll(); // Also if it ends in doubt.
                return queue.add(entry, MAX_WRITES);
            }
        } finally {
            puts.unlock();
        }
    }

    /** The number of the latest write, which tells whether a put that was killed or in doubt took effect. */
    public synchronized long last() throws IOException {
        return queue.last();
    }

    /** Returns one write's result, when it has one. */
    public Settled await(long number) throws IOException, InterruptedException {
        return await(number, Long.MAX_VALUE, TimeUnit.MILLISECONDS);
    }

    /** Returns one write's result, or null if it has none by then. */
    public synchronized Settled await(long number, long timeout, TimeUnit unit) throws IOException, InterruptedException {
        long deadline = Moment.uptime() + Math.min(unit.toMillis(timeout), Monitor.NEVER);
        while (true) {
            Entry entry = first("number = " + number);
            if (entry == null) {
                throw new NoSuchElementException("the outbox has no write " + number);
            }
            long left = deadline - Moment.uptime();
            if (entry.outcome != null || left <= 0) {
                return entry.outcome == null ? null : new Settled(entry);
            }
            wait(Math.min(left, Integer.MAX_VALUE));
        }
    }

    /** Returns the oldest results. Each comes again, also after a restart, until it is forgotten. */
    public synchronized List<Settled> results(int limit) throws IOException {
        List<Settled> results = new ArrayList<>();
        for (Entry entry : queue.select("settled = 1", limit)) {
            results.add(new Settled(entry));
        }
        return results;
    }

    public synchronized void forget(long number) throws IOException {
        queue.forget(number);
    }

    /** Why writes are not going out, or null. Being offline counts only after 30 s. */
    public Exception trouble() {
        return trouble;
    }

    /** Stops sending. What is unsettled goes on when the file is next opened. */
    @Override
    public synchronized void close() throws IOException {
        client.close();
        notifyAll();
        queue.close();
    }

    private synchronized void save(Entry entry) throws IOException {
        queue.update(entry);
        notifyAll();
    }

    private synchronized Entry first(String condition) throws IOException {
        List<Entry> found = queue.select(condition, 1);
        return found.isEmpty() ? null : found.get(0);
    }

    private synchronized void awaitUnsettled() throws IOException, InterruptedException {
        while (first("settled = 0") == null) {
            wait();
        }
    }

    private void send() {
        Monitor monitor = client.transport.monitor;
        for (int pause = FIRST_PAUSE; !monitor.stopped(); ) {
            try {
                awaitUnsettled();
                goRound();
                pause = FIRST_PAUSE;
            } catch (IOException | InterruptedException | RuntimeException e) {
                synchronized (this) {
                    trouble = e;
                    notifyAll();
                }
                if (e instanceof Unavailable && !((Unavailable) e).code.matches(REFUSALS)) {
                    pause = FIRST_PAUSE;
                } else if (!stuck.isEmpty()) {
                    pause = Math.min(pause, MAX_SHARD_PAUSE);
                }
                monitor.pauseUntil(Moment.uptime() + pause);
                pause = Math.min(2 * pause, MAX_PAUSE);
            }
        }
    }

    /**
     * Sends what is queued, in order. A shard that is stuck is passed over, with all of its later writes.
     * It may have been stuck only in an outage of all. So before a write passes it, it gets another try, in the order of the queue.
     */
    private void goRound() throws IOException {
        passable.retainAll(stuck.keySet());
        retried = stuck.isEmpty() ? null : stuck.keySet().iterator().next(); // Only one, as each costs seconds.
        stuck.remove(retried);
        String unsettledAfter = "settled = 0 AND number <= " + last() + " AND number > ";
        for (Entry entry = first(unsettledAfter + 0); entry != null; entry = first(unsettledAfter + reached)) {
            reached = entry.number;
            String key = entry.write.key;
            if (!stuck.isEmpty() && !shards.containsKey(key)) {
                Integer shard = courier.shardOf(key);
                if (stuck.containsKey(shard)) {
                    shards.put(key, shard);
                }
            }
            if (stuck.containsKey(shards.get(key))) {
                continue;
            }
            try {
                courier.deliver(entry, shard -> mayGo(key, shard));
                if (entry.outcome == null) {
                    continue;
                }
                if (passable.contains(shards.get(key))) { // An outage has ended, and whatever fails from now on may be in the next.
                    passable.retainAll(stuck.keySet());
                }
            } catch (Unavailable e) {
                if (e.shard == null || e == oldest()) {
                    throw e;
                }
                shards.put(key, e.shard);
                stuck.put(e.shard, courier.explain(entry, e));
            }
            trouble = oldest();
        }
        if (!stuck.isEmpty()) {
            throw oldest();
        }
        shards.clear();
    }

    private boolean mayGo(String key, Integer shard) throws Unavailable {
        if (!stuck.isEmpty() && shard == null) {
            throw oldest();
        }
        if (shard != null && shard.equals(retried)) { // The others may be back too.
            retried = null;
            passable.clear();
        }
        Set<Integer> again = new HashSet<>(stuck.keySet());
        again.removeAll(passable);
        if (!again.isEmpty()) {
            stuck.keySet().removeAll(again);
            passable.addAll(again);
            reached = 0;
            return false;
        }
        if (stuck.containsKey(shard)) {
            shards.put(key, shard);
        }
        return !stuck.containsKey(shard);
    }

    private Unavailable oldest() {
        return stuck.isEmpty() ? null : stuck.values().iterator().next();
    }
}

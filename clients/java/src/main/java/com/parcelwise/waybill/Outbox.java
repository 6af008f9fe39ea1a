package com.parcelwise.waybill;

import com.parcelwise.waybill.Outcome.Kind;
import com.parcelwise.waybill.Queue.Entry;
import com.parcelwise.waybill.WaybillException.Unavailable;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * Takes writes while offline, and applies each once and in order, however often the program is killed.
 * It follows the steps of docs/clients/outbox.md.
 *
 * <p>It sends on a thread of its own, and closes the storage and the client when it is closed. One process may have
 * the file open. Never restore the file from a backup or copy it to another device: its writes would apply again.
 */
public final class Outbox implements Closeable {
    public static final int MAX_WRITES = 100_000;
    /** The client waits out the network by itself. These pauses are for what it gives up on, and for the disk. */
    private static final int FIRST_PAUSE = 250, MAX_PAUSE = 30_000;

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

    /** Guarded by this outbox's monitor, which is notified of each change. */
    private final Queue queue;
    private final Client client;
    private volatile Exception trouble;

    public Outbox(Storage storage, Client client) throws IOException {
        this.queue = new Queue(storage);
        this.client = client;
        Thread sender = new Thread(this::send, "waybill outbox");
        sender.setDaemon(true);
        sender.start();
    }

    /** Queues a write and returns its number, once it is on disk. The note comes back with its result. */
    public synchronized long put(Write write, String note) throws IOException {
        if (queue.count() >= MAX_WRITES) {
            throw new IOException("the outbox is full: forget some results first");
        }
        Entry entry = new Entry();
        entry.number = queue.last() + 1;
        entry.write = write;
        entry.note = note;
        save(entry);
        return entry.number;
    }

    /** The number of the latest write, which tells whether a put that was killed took effect. */
    public synchronized long last() throws IOException {
        return queue.last();
    }

    /** Returns one write's result, when it has one. */
    public synchronized Settled await(long number) throws IOException, InterruptedException {
        for (; ; wait()) {
            List<Entry> found = queue.select("number", number, 1);
            if (found.isEmpty()) {
                throw new NoSuchElementException("the outbox has no write " + number);
            }
            if (found.get(0).outcome != null) {
                return new Settled(found.get(0));
            }
        }
    }

    /** Returns the oldest results. Each comes again, also after a restart, until it is forgotten. */
    public synchronized List<Settled> results(int limit) throws IOException {
        List<Settled> results = new ArrayList<>();
        for (Entry entry : queue.select("settled", 1, limit)) {
            results.add(new Settled(entry));
        }
        return results;
    }

    public synchronized void forget(long number) throws IOException {
        queue.forget(number);
    }

    /** What waiting may not mend, such as a refused token or a damaged file, or null. Being offline is no trouble. */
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
        queue.save(entry);
        notifyAll();
    }

    private synchronized Entry awaitUnsettled() throws IOException, InterruptedException {
        for (; ; wait()) {
            List<Entry> found = queue.select("settled", 0, 1);
            if (!found.isEmpty()) {
                return found.get(0);
            }
        }
    }

    private void send() {
        int pause = FIRST_PAUSE;
        while (!client.transport.stopped()) {
            try {
                deliver(awaitUnsettled());
                trouble = null;
                pause = FIRST_PAUSE;
            } catch (IOException | InterruptedException | RuntimeException e) {
                trouble = e;
                client.transport.pause(pause);
                pause = Math.min(2 * pause, MAX_PAUSE);
            }
        }
    }

    private void deliver(Entry entry) throws IOException {
        if (entry.id == null) {
            entry.id = client.newId(entry.write.key, Client.NEVER);
            save(entry); // No copy leaves before its id is on disk.
        }
        Outcome outcome = client.settle(entry.id, entry.write, Client.NEVER);
        if (outcome.kind == Kind.UNKNOWN) {
            throw new Unavailable(outcome.cause, outcome.reason);
        }
        if (outcome.kind == Kind.NOT_APPLIED && outcome.cause.equals("NEVER_ARRIVED")) {
            entry.id = null; // Nothing else allows a new id: any other refusal is a decision.
        } else {
            entry.outcome = outcome;
        }
        save(entry);
    }
}

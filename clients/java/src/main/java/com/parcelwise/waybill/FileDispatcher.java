package com.parcelwise.waybill;

import com.parcelwise.waybill.Outbox.Damaged;
import com.parcelwise.waybill.Outbox.InDoubt;
import com.parcelwise.waybill.internal.Call;
import com.parcelwise.waybill.internal.Output;
import com.parcelwise.waybill.internal.Queued;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;

/** Drives an outbox's machine. Each step is one commit. It holds the queue's monitor meanwhile, and notifies that of results and faults. */
final class FileDispatcher extends Dispatcher<FileDispatcher.Put> {
    /** After a commit has failed, the next try waits for so many microseconds, unless there is news. */
    private static final long FIRST_PAUSE = 100_000, MAX_PAUSE = 30_000_000;

    private final Queue queue;
    private final Link link;
    /** The stream of each write that has no result on disk. */
    private final Map<Long, String> unsettled = new HashMap<>();
    /** Those of them that have ids. The others stay in the file, as they may be many and large. */
    private final Map<Long, Entry> active = new HashMap<>();
    /** A file with a damaged write takes no more. Of those that it had at its opening, only the ones before that are sent. */
    private Damaged damage;
    private volatile IOException fault;
    private long pause;
    /** Then the next commit has only the other saves, as no put may use the room that was kept for those. */
    private boolean putsFailed;
    private boolean closed;

    static final class Put extends Dispatcher.Put {
        private final Entry entry;
        private final Semaphore done = new Semaphore(0);
        private IOException failure;

        Put(Write write, String note) {
            super(write);
            entry = new Entry(write, note);
        }

        private void end(IOException why) {
            failure = why;
            done.release();
        }
    }

    FileDispatcher(Queue queue, Client client) throws IOException {
        super(client);
        this.queue = queue;
        link = client.transport.link;
        link.recall(queue.cluster);
        load();
        start("waybill outbox");
    }

    /** No interrupt ends it, as the put would then be in doubt. */
    long put(Write write, String note) throws IOException {
        Put put = new Put(write, note);
        if (!offer(put)) {
            throw closedError();
        }
        put.done.acquireUninterruptibly();
        if (put.failure != null) {
            throw put.failure;
        }
        return put.number;
    }

    /** Whether the file is sure to have the write, and no result for it. The caller holds the queue's monitor. */
    boolean isSending(long number) {
        return fault == null && !closed && unsettled.containsKey(number);
    }

    /** Fails for a write that will not be sent, as it is behind a damaged one. */
    void checkDamage(long number) throws Damaged {
        if (damage != null && !unsettled.containsKey(number)) {
            throw damage;
        }
    }

    void closeFile() throws IOException {
        close();
        synchronized (queue) {
            closed = true;
            queue.notifyAll();
            queue.close();
        }
    }

    @Override
    Exception trouble() {
        IOException ofFile = fault;
        return ofFile != null ? ofFile : super.trouble();
    }

    @Override
    boolean hasWrites() {
        return !unsettled.isEmpty();
    }

    @Override
    long step() {
        List<Put> puts = new ArrayList<>();
        IOException failure = null;
        synchronized (queue) {
            try {
                if (closed) {
                    return 0;
                }
                if (machine == null) {
                    reload(puts);
                }
                Output out = commit(puts);
                pause = 0;
                fault = damage;
                noteTrouble(out, hintFor(out));
                for (Call call : out.calls) {
                    call(call);
                }
                return out.wakeAt;
            } catch (IOException e) {
                failure = fault = e;
                queue.notifyAll();
                pause = Math.min(Math.max(2 * pause, FIRST_PAUSE), MAX_PAUSE);
                return Moment.micros() + pause;
            } catch (RuntimeException | Error e) {
                failure = fault = new InDoubt(new IOException(e));
                queue.notifyAll();
                throw e;
            } finally {
                for (Put put : puts) {
                    put.end(failure);
                }
            }
        }
    }

    @Override
    void ended() {
        for (Put put : waiting) {
            put.end(closedError());
        }
    }

    private void load() throws IOException {
        unsettled.clear();
        active.clear();
        List<Queued> writes = new ArrayList<>();
        try {
            queue.eachUnsettled(entry -> {
                writes.add(entry.state);
                unsettled.put(entry.state.number, entry.state.stream);
            });
        } catch (Damaged e) {
            fault = damage = e;
        }
        startMachine(writes, queue.heard, queue.past);
    }

    /** This follows a commit that may have been made. If the file can't tell yet, the waiting puts fail, and are in no doubt themselves. */
    private void reload(List<Put> failed) throws IOException {
        try {
            load();
        } catch (IOException e) {
            failed.addAll(waiting);
            waiting.clear();
            throw e instanceof InDoubt ? Queue.earlierDoubt((InDoubt) e) : e;
        }
    }

    /** It adds the puts that are in the commit to the list. */
    private Output commit(List<Put> puts) throws IOException {
        long now = Moment.micros();
        Queue.Batch batch = queue.new Batch();
        Map<Long, Entry> atHand = new HashMap<>();
        for (Put put; !putsFailed && (put = nextPut(now)) != null; ) {
            try {
                if (damage != null) {
                    throw damage;
                }
                put.number = batch.admit(put.entry, Outbox.MAX_WRITES);
            } catch (IOException e) {
                put.end(e);
                continue;
            }
            puts.add(put);
            atHand.put(put.number, put.entry);
            machine.put(now, put.number, put.write.key, put.write.partKeys, put.size);
        }
        putsFailed = !puts.isEmpty();
        Output out = machine.step(now);
        queue.heard = machine.heard();
        queue.past = machine.past();
        queue.cluster = link.toRemember();
        List<Entry> entries = new ArrayList<>();
        try {
            readInactive(out.saves, atHand);
            for (Queued save : out.saves) {
                entries.add((atHand.containsKey(save.number) ? atHand.get(save.number) : entryOf(save.number)).with(save));
            }
        } catch (IOException e) {
            machine.unsaved();
            throw e instanceof InDoubt ? Queue.earlierDoubt((InDoubt) e) : e;
        }
        try {
            batch.commit(entries);
        } catch (InDoubt e) {
            machine = null;
            throw e;
        } catch (IOException e) {
            machine.unsaved();
            throw e;
        }
        putsFailed = false;
        noteSaved(entries);
        return out;
    }

    /** Each query locks the file anew, so a claim's writes are read together. */
    private void readInactive(List<Queued> saves, Map<Long, Entry> atHand) throws IOException {
        List<Long> numbers = new ArrayList<>();
        for (Queued save : saves) {
            if (!atHand.containsKey(save.number) && !active.containsKey(save.number)) {
                numbers.add(save.number);
            }
        }
        queue.each(numbers, entry -> atHand.put(entry.state.number, entry));
    }

    private void noteSaved(List<Entry> entries) {
        for (Entry entry : entries) {
            long number = entry.state.number;
            active.remove(number);
            if (entry.isSettled()) {
                unsettled.remove(number);
                queue.notifyAll();
                continue;
            }
            unsettled.put(number, entry.state.stream);
            if (entry.state.hasId()) {
                active.put(number, entry);
            }
        }
    }

    private void call(Call call) {
        List<Write> writes = new ArrayList<>();
        try {
            for (Call.Item item : call.items) {
                writes.add(entryOf(item.number).write);
            }
            call(call, writes);
        } catch (IOException e) {
            fault = e;
            damage = e instanceof Damaged ? (Damaged) e : damage;
            queue.notifyAll();
            answer(machine, call, null);
        }
    }

    private Entry entryOf(long number) throws IOException {
        Entry entry = active.containsKey(number) ? active.get(number) : queue.get(number);
        if (entry == null) {
            throw new Damaged("write " + number + " is missing from the outbox");
        }
        return entry;
    }

    /** A token for the device's new name can't send what its old one queued. */
    private String hintFor(Output out) {
        if (out.troubled == 0) {
            return "";
        }
        String its = Entry.nameIn(unsettled.get(out.troubled));
        boolean renamed = out.trouble.cause.equals("FORBIDDEN") && !its.equals(name);
        return "write " + out.troubled + (renamed ? " was queued under the name \"" + its + "\", and waits for a token that covers that name: " : " waits: ");
    }

    private static IOException closedError() {
        return new IOException("the outbox is closed");
    }
}

package com.parcelwise.waybill;

import com.parcelwise.waybill.Turns.Ticket;
import com.parcelwise.waybill.WaybillException.Unavailable;
import com.parcelwise.waybill.internal.Answer;
import com.parcelwise.waybill.internal.Call;
import com.parcelwise.waybill.internal.Output;
import com.parcelwise.waybill.internal.Queued;
import com.parcelwise.waybill.internal.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** A client's asynchronous writes: an outbox with no file. As it can have no copy to agree with, its claims need no node. */
final class AsyncWriter extends Dispatcher<AsyncWriter.Put> {
    /** A write takes one place, and one more for each so many bytes. */
    private static final int PLACES = 10_000, PLACE_BYTES = 4096;
    /** A wait for a plain write is trouble after so many microseconds. */
    private static final long PATIENCE = 10_000_000;

    private final Writer writer;
    /** The second is for the other shards, once slow ones have filled the first. The monitor is notified of what they free. */
    private final Pool pool = new Pool(), spare = new Pool();
    private final Monitor room = new Monitor();
    /** These wait for a plain write. They are older than all in {@code waiting}. */
    private final List<Put> behind = new ArrayList<>();
    private volatile Unavailable heldUp;
    /** Callbacks run here, where they hold up no sending. */
    private final ExecutorService completions = Executors.newSingleThreadExecutor(Task.daemons("waybill outcomes"));
    /** Those that the machine has, in the order of their numbers. */
    private final Map<Long, Put> unsettled = new LinkedHashMap<>();
    private long last;

    /** The places that writes have ever taken, and freed. */
    private static final class Pool {
        final AtomicLong taken = new AtomicLong(), freed = new AtomicLong();
    }

    static final class Put extends Dispatcher.Put {
        private final CompletableFuture<Outcome> future = new CompletableFuture<>();
        private final Ticket ticket;
        private Pool pool;
        private Queued state = new Queued();

        Put(Write write) {
            super(write);
            ticket = new Ticket(write.key, write.partKeys);
        }

        private int places() {
            return 1 + (int) (size / PLACE_BYTES);
        }
    }

    AsyncWriter(Client client, Writer writer) {
        super(client);
        this.writer = writer;
        writer.turns.wakeBatches = () -> post(() -> { });
        startMachine(new ArrayList<>(), 0, null);
        start("waybill writes");
    }

    /** The write has its place in the order before the call waits for room, so no later one can pass it. */
    CompletableFuture<Outcome> write(Write write) {
        if (Thread.currentThread().isInterrupted()) {
            return CompletableFuture.completedFuture(Outcome.notSent("the thread was interrupted"));
        }
        Put put = new Put(write);
        boolean isFull = pool.taken.get() + put.places() - pool.freed.get() > PLACES;
        put.pool = isFull && writer.turns.avoidsSlowShard(put.ticket) ? spare : pool;
        long end = put.pool.taken.addAndGet(put.places());
        if (writer.turns.joinBatched(put.ticket, () -> offer(put))) {
            room.await(() -> end - put.pool.freed.get() <= PLACES, Monitor.NEVER);
        } else {
            put.future.complete(closedOutcome(put));
        }
        return put.future;
    }

    @Override
    Exception trouble() {
        Exception own = super.trouble();
        return own != null ? own : heldUp;
    }

    @Override
    boolean hasWrites() {
        return !unsettled.isEmpty() || !behind.isEmpty();
    }

    @Override
    long step() {
        long now = Moment.micros();
        takePuts(now);
        Output out = machine.step(now);
        List<Put> settled = new ArrayList<>();
        for (Queued save : out.saves) {
            Put put = unsettled.get(save.number);
            put.state = save;
            if (save.result != null) {
                settled.add(unsettled.remove(save.number));
            }
        }
        for (Call call : out.calls) {
            call(call);
        }
        end(settled);
        noteTrouble(out, "");
        boolean late = !behind.isEmpty() && now - behind.get(0).since > PATIENCE;
        heldUp = late ? new Unavailable("WAITING", "an earlier plain write to the shard has no outcome yet") : null;
        writer.turns.slowShards = machine.slowShards();
        writer.turns.batchesTroubled = trouble() != null;
        return out.wakeAt;
    }

    @Override
    void ended() {
        end(new ArrayList<>(unsettled.values()));
        end(behind);
        end(new ArrayList<>(waiting));
        completions.shutdown();
        room.close();
    }

    private void takePuts(long now) {
        while (!behind.isEmpty()) {
            waiting.push(behind.remove(behind.size() - 1));
        }
        Writer.Gate gate = waiting.isEmpty() ? null : writer.new Gate();
        for (Put put; (put = nextPut(now)) != null; ) {
            if (gate.holds(put.ticket)) {
                behind.add(put);
                continue;
            }
            put.number = ++last;
            unsettled.put(last, put);
            machine.put(now, last, put.write.key, put.write.partKeys, put.size);
        }
    }

    private void call(Call call) {
        if (call.kind == Call.Kind.CLAIM || call.kind == Call.Kind.READ) { // Each claim wins, and the record has nothing to tell.
            Reply reply = new Reply();
            reply.answers.add(new Answer("APPLIED", "", ""));
            answer(machine, call, reply);
            return;
        }
        List<Write> writes = new ArrayList<>();
        for (Call.Item item : call.items) {
            writes.add(unsettled.get(item.number).write);
        }
        call(call, writes);
    }

    private void end(List<Put> puts) {
        if (puts.isEmpty()) {
            return;
        }
        for (Put put : puts) {
            put.pool.freed.addAndGet(put.places());
            writer.turns.endBatched(put.ticket);
        }
        room.change(() -> { });
        completions.execute(() -> {
            for (Put put : puts) {
                put.future.complete(put.state.result == null ? closedOutcome(put) : new Outcome(WriteId.of(put.state), put.state.result, put.write));
            }
        });
    }

    private static Outcome closedOutcome(Put put) {
        String why = "the client is closed";
        return put.state.hasId() ? new Outcome(Outcome.Kind.UNKNOWN, WriteId.of(put.state), "TIMED_OUT", why) : Outcome.notSent(why);
    }
}

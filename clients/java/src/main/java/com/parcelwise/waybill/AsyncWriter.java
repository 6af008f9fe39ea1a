package com.parcelwise.waybill;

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
import java.util.concurrent.Semaphore;

/** A client's asynchronous writes: an outbox with no file. As it can have no copy to agree with, its claims need no node. */
final class AsyncWriter extends Dispatcher<AsyncWriter.Put> {
    /** A write takes one place, and one more for each so many bytes. */
    private static final int PLACES = 10_000, PLACE_BYTES = 4096;

    private final Semaphore room = new Semaphore(PLACES, true);
    /** Callbacks run here, where they hold up no sending. */
    private final ExecutorService completions = Executors.newSingleThreadExecutor(Task.daemons("waybill outcomes"));
    /** Those that the machine has, in the order of their numbers. */
    private final Map<Long, Put> unsettled = new LinkedHashMap<>();
    private long last;

    static final class Put extends Dispatcher.Put {
        private final CompletableFuture<Outcome> future = new CompletableFuture<>();
        private Queued state = new Queued();

        Put(Write write) {
            super(write);
        }

        private int places() {
            return 1 + (int) (size / PLACE_BYTES);
        }
    }

    AsyncWriter(Client client) {
        super(client);
        startMachine(new ArrayList<>());
        start("waybill writes");
    }

    /** The wait for room has no time-out: if this write were refused, a later one to its key could pass it. */
    CompletableFuture<Outcome> write(Write write) {
        Put put = new Put(write);
        try {
            room.acquire(put.places());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return CompletableFuture.completedFuture(Outcome.notSent("the thread was interrupted"));
        }
        if (!offer(put)) {
            room.release(put.places());
            put.future.complete(closedOutcome(put));
        }
        return put.future;
    }

    @Override
    boolean hasWrites() {
        return !unsettled.isEmpty();
    }

    @Override
    long step() {
        long now = Moment.micros();
        for (Put put; (put = nextPut(now)) != null; ) {
            put.number = ++last;
            unsettled.put(last, put);
            machine.put(now, last, put.write.key, put.size);
        }
        Output out = machine.step(now);
        List<Put> settled = new ArrayList<>();
        for (Queued save : out.saves) {
            unsettled.get(save.number).state = save;
            if (save.result != null) {
                settled.add(unsettled.remove(save.number));
            }
        }
        for (Call call : out.calls) {
            call(call);
        }
        end(settled);
        noteTrouble(out, "");
        return out.wakeAt;
    }

    @Override
    void ended() {
        end(new ArrayList<>(unsettled.values()));
        end(new ArrayList<>(waiting));
        completions.shutdown();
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
            room.release(put.places());
        }
        completions.execute(() -> {
            for (Put put : puts) {
                put.future.complete(put.state.result == null ? closedOutcome(put) : new Outcome(WriteId.of(put.state), put.state.result));
            }
        });
    }

    private static Outcome closedOutcome(Put put) {
        String why = "the client is closed";
        return put.state.hasId() ? new Outcome(Outcome.Kind.UNKNOWN, WriteId.of(put.state), "TIMED_OUT", why) : Outcome.notSent(why);
    }
}

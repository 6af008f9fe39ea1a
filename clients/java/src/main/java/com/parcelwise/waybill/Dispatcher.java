package com.parcelwise.waybill;

import com.parcelwise.waybill.WaybillException.Unavailable;
import com.parcelwise.waybill.internal.Call;
import com.parcelwise.waybill.internal.Machine;
import com.parcelwise.waybill.internal.Output;
import com.parcelwise.waybill.internal.Queued;
import com.parcelwise.waybill.internal.Reply;
import com.parcelwise.waybill.internal.Told;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The one thread that drives a machine, by the loop in clients/conformance/transcripts/README.md. Whatever has gathered
 * during one step goes into the next. A subclass keeps the writes. Times are in microseconds.
 */
abstract class Dispatcher<P extends Dispatcher.Put> {
    private static final int MAX_IN_FLIGHT = 1000;
    /** No wait is longer, as none counts the time for which the device sleeps. */
    private static final long TICK = 1_000_000;
    /** Silence is trouble after so many milliseconds. */
    private static final long NETWORK_PATIENCE = 30_000;

    /** A write on its way to the machine. */
    static class Put {
        final Write write;
        final long size, since = Moment.micros();
        long number;

        Put(Write write) {
            this.write = write;
            size = write.size();
        }
    }

    /** Only the thread uses these three. The puts have left the inbox, and wait for their turn. */
    Machine machine;
    final Deque<P> waiting = new ArrayDeque<>();
    private String knownToken;

    final String name;
    private final Transport transport;
    private final Courier courier;
    /** It guards itself and closed, and is notified of each change. */
    private final List<Runnable> inbox = new ArrayList<>();
    private boolean closed;
    private volatile Unavailable trouble;
    /** Why the last call had no answer, or null. */
    private volatile String silence;
    /** The uptime of the last step at which it had one, or no write waited. */
    private long wellAt = Moment.uptime();

    Dispatcher(Client client) {
        name = client.name;
        transport = client.transport;
        courier = new Courier(transport);
    }

    /** Makes one step, and returns when the next is due, or 0. */
    abstract long step();

    /** Runs last of all, to end what is left. */
    abstract void ended();

    final void start(String threadName) {
        Task.daemons(threadName).newThread(this::run).start();
    }

    /** Returns false if it is closed. */
    final boolean offer(P put) {
        return post(() -> waiting.add(put));
    }

    final void close() {
        synchronized (inbox) {
            closed = true;
            inbox.notify();
        }
    }

    /** Why writes are not going out, or null. */
    Exception trouble() {
        return trouble;
    }

    final void startMachine(List<Queued> writes, long heard, String past) {
        long epoch = 1000 * System.currentTimeMillis() - Moment.micros();
        machine = new Machine(name, MAX_IN_FLIGHT, 750 + (long) (501 * Math.random()), Writer::newTag, writes, epoch, heard, past);
        knownToken = null;
        noteToken();
    }

    /** Returns the next put that need not wait, or null. */
    final P nextPut(long now) {
        P put = waiting.peek();
        return put == null || now - put.since < Machine.PUT_WAIT && machine.shouldWait(now, put.write.key) ? null : waiting.remove();
    }

    /** Starts a call. The writes are those of its items. */
    final void call(Call call, List<Write> writes) {
        Machine caller = machine;
        Task.THREADS.execute(() -> {
            Reply reply = null;
            Response response;
            try {
                response = courier.send(call, writes);
                reply = Courier.replyOf(call, response);
            } catch (RuntimeException | Error e) { // Whatever goes wrong, the call must end.
                response = new Response("UNREACHABLE", e.getClass().getName());
            }
            silence = reply == null ? response.reason : null;
            answer(caller, call, reply);
            if (response.cause.equals("UNAUTHENTICATED")) {
                transport.token.renewSparingly(response.token, transport.monitor);
                post(() -> {});
            }
        });
    }

    /** A machine that has been replaced meanwhile hears it in vain. */
    final void answer(Machine caller, Call call, Reply reply) {
        post(() -> caller.answered(Moment.micros(), call.id, reply));
    }

    /** The hint goes before the node's reason. */
    final void noteTrouble(Output out, String hint) {
        String silent = silence;
        wellAt = silent == null || !hasWrites() ? Moment.uptime() : wellAt;
        if (out.trouble != null) {
            boolean unrenewed = out.trouble.cause.equals("UNAUTHENTICATED") && transport.token.failure != null;
            trouble = new Unavailable(out.trouble.cause, hint + (unrenewed ? transport.token.failure : out.trouble.reason));
        } else {
            trouble = Moment.uptime() - wellAt > NETWORK_PATIENCE ? new Unavailable("UNREACHABLE", silent) : null;
        }
    }

    abstract boolean hasWrites();

    final boolean post(Runnable news) {
        synchronized (inbox) {
            if (!closed) {
                inbox.add(news);
                inbox.notify();
            }
            return !closed;
        }
    }

    private void run() {
        try {
            for (long wakeAt = Moment.micros(); awaitNews(wakeAt); ) {
                takeNews();
                wakeAt = step();
            }
        } catch (InterruptedException e) {
            // That ends it, as a close does.
        } finally {
            close();
            takeNews();
            ended();
        }
    }

    /** Returns whether it is still open. */
    private boolean awaitNews(long wakeAt) throws InterruptedException {
        long now = Moment.micros(), wait = wakeAt == 0 ? TICK : Math.min(wakeAt - now, TICK);
        if (!waiting.isEmpty()) {
            wait = Math.min(wait, waiting.peek().since + Machine.PUT_WAIT - now);
        }
        synchronized (inbox) {
            if (inbox.isEmpty() && !closed) {
                if (wakeAt == 0 && waiting.isEmpty() && !hasWrites()) {
                    inbox.wait();
                } else {
                    TimeUnit.MICROSECONDS.timedWait(inbox, wait);
                }
            }
            return !closed;
        }
    }

    private void takeNews() {
        List<Runnable> taken;
        synchronized (inbox) {
            taken = new ArrayList<>(inbox);
            inbox.clear();
        }
        for (Runnable news : taken) {
            news.run();
        }
        noteToken();
        if (machine != null) { // A backup keeps the order only if no id is earlier than a time that a plain call was told.
            Told.time(machine, transport.clock.highest());
        }
    }

    private void noteToken() {
        String token = transport.token.value;
        if (machine != null && !token.equals(knownToken)) {
            knownToken = token;
            machine.token(Token.time(token, "iat"), Token.time(token, "exp"));
        }
    }
}

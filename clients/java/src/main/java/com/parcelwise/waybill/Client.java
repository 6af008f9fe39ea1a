package com.parcelwise.waybill;

import com.parcelwise.waybill.Outcome.Kind;
import com.parcelwise.waybill.WaybillException.Refused;
import com.parcelwise.waybill.WaybillException.Unavailable;
import java.io.Closeable;
import java.io.UnsupportedEncodingException;
import java.net.URLEncoder;
import java.security.SecureRandom;
import org.json.JSONException;
import org.json.JSONObject;

/**
 * One program's way to a cluster. It needs no network until it is used, and threads may share it.
 * Its calls block, so keep them off Android's main thread. An interrupt ends the retrying.
 */
public final class Client implements Closeable {
    static final long NEVER = Long.MAX_VALUE / 2;
    /** A node holds a read of a quiet feed for this many milliseconds. */
    private static final int FEED_WAIT = 10_000;

    final Transport transport;
    private final long timeoutMillis;
    private final String identity;
    /** Held from a write's id to its outcome, so writes apply in the order of the calls. It guards lastSeq. */
    private final Object turn = new Object();
    private long lastSeq;

    public Client(Config config) {
        transport = new Transport(config);
        timeoutMillis = config.timeoutMillis;
        identity = config.name + "/" + Long.toHexString(new SecureRandom().nextLong());
    }

    /** Applies a write, and retries until it has a final answer or the time is up. */
    public Outcome write(Write write) {
        long deadline = deadline();
        synchronized (turn) {
            WriteId id;
            try {
                id = newId(write.key, deadline);
            } catch (WaybillException e) {
                return new Outcome(Kind.NOT_APPLIED, null, "NOT_SENT", e.getMessage());
            }
            return settle(id, write, deadline);
        }
    }

    /** Returns an id to save, and then give to retry. It ages from now on, so this waits while offline. */
    public WriteId newId(String key) throws WaybillException {
        return newId(key, deadline());
    }

    /** Sends a write under the given id, from any process, and returns its one true outcome. */
    public Outcome retry(WriteId id, Write write) {
        if (!id.key.equals(write.key)) {
            throw new IllegalArgumentException("the id is for another key");
        }
        return settle(id, write, deadline());
    }

    /** Returns a write's result if it has applied, and otherwise makes sure that it never will. */
    public Outcome cancel(WriteId id) {
        return post("/v1/cancel", id, "{}", deadline());
    }

    /** Looks up what became of a write, and changes nothing. */
    public Outcome outcome(WriteId id) {
        return lookUp(id, deadline());
    }

    /** Reads a record, with every write that has been acknowledged. Null means never written. */
    public StoredRecord get(String key) throws WaybillException {
        JSONObject body = read("/v1/record?key=" + escape(key), deadline(), 0);
        return body == null ? null : new StoredRecord(body);
    }

    /** Reads one page of a history. Positions count from 1, and 0 means the first that is kept. */
    public Page history(String key, String field, long from, int limit) throws WaybillException {
        return page(key, field, "from=" + from + "&limit=" + limit, deadline(), 0);
    }

    /** Reads the newest events of a history, oldest first. */
    public Page newest(String key, String field, int count) throws WaybillException {
        return page(key, field, "last=" + count, deadline(), 0);
    }

    /** Returns a feed's next events after a cursor, or from the first if that is null. It waits for one, through any outage. */
    public Page awaitEvents(String key, String field, String cursor) throws WaybillException {
        for (cursor = cursor == null ? "new" : cursor; ; ) {
            Page page = page(key, field, "cursor=" + escape(cursor) + "&wait=" + FEED_WAIT / 1000 + "s", NEVER, FEED_WAIT);
            if (!page.events.isEmpty()) {
                return page;
            }
            cursor = page.cursor;
        }
    }

    /** Ends all retrying. An open write ends as UNKNOWN. */
    @Override
    public void close() {
        transport.close();
    }

    WriteId newId(String key, long deadline) throws WaybillException {
        synchronized (turn) {
            if (!transport.clock.fresh()) {
                read("/v1/time", deadline, 0);
            }
            lastSeq = Math.max(lastSeq + 1, transport.clock.now());
            return new WriteId(identity, lastSeq, key);
        }
    }

    Outcome settle(WriteId id, Write write, long deadline) {
        synchronized (turn) {
            Outcome outcome = post("/v1/write", id, write.json, deadline);
            if (outcome.kind != Kind.INVALID || outcome.cause.equals("ID_REUSED")) {
                return outcome;
            }
            // INVALID speaks of one copy, and a node of another version may have taken an earlier one.
            Outcome cancelled = post("/v1/cancel", id, "{}", deadline);
            return cancelled.kind == Kind.NOT_APPLIED || cancelled.kind == Kind.INVALID ? outcome : cancelled;
        }
    }

    private Outcome post(String path, WriteId id, String content, long deadline) {
        JSONObject body;
        try {
            body = id.addTo(new JSONObject(content));
        } catch (JSONException e) {
            throw new IllegalArgumentException(e);
        }
        Outcome outcome = ask(id, path, body, deadline);
        return outcome.kind == Kind.EXPIRED ? lookUp(id, deadline) : outcome;
    }

    private Outcome lookUp(WriteId id, long deadline) {
        return ask(id, "/v1/outcome?client=" + escape(id.client) + "&seq=" + id.seq + "&key=" + escape(id.key), null, deadline);
    }

    private Outcome ask(WriteId id, String path, JSONObject body, long deadline) {
        try {
            return Outcome.from(id, transport.call(path, body, deadline, 0).body);
        } catch (Unavailable e) {
            return new Outcome(Kind.UNKNOWN, id, e.code, e.getMessage());
        }
    }

    private Page page(String key, String field, String query, long deadline, int wait) throws WaybillException {
        JSONObject body = read("/v1/history?key=" + escape(key) + "&field=" + escape(field) + "&" + query, deadline, wait);
        return new Page(body == null ? new JSONObject() : body);
    }

    private JSONObject read(String path, long deadline, int wait) throws WaybillException {
        Transport.Response response = transport.call(path, null, deadline, wait);
        if (response.status != 200 && response.status != 404) {
            throw new Refused(response.cause, response.reason, Json.number(response.body, "position"));
        }
        return response.status == 200 ? response.body : null;
    }

    private long deadline() {
        return ClusterClock.uptime() + timeoutMillis;
    }

    private static String escape(String text) {
        try {
            return URLEncoder.encode(text, "UTF-8");
        } catch (UnsupportedEncodingException e) {
            throw new AssertionError(e);
        }
    }
}

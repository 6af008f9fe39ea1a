package com.parcelwise.waybill;

import static com.parcelwise.waybill.Checks.notNegative;
import static com.parcelwise.waybill.Transport.escape;

import com.parcelwise.waybill.WaybillException.Unavailable;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.json.JSONObject;

/**
 * One program's way to a cluster. It needs no network until it is used, and threads may share it.
 * Its calls but one block, so keep them off Android's main thread. An interrupt ends the retrying.
 *
 * <p>A near replica may answer a read with {@code maxStaleMillis}. It then reflects every write that was acknowledged over that long before.
 */
public final class Client implements Closeable {
    private static final int MAX_PAGE_EVENTS = 1000, MAX_RECORDS = 1000;

    final String name;
    final Transport transport;
    private final Writer writer;
    private final long timeoutMillis;
    /** The first is made when it is needed. This client's monitor guards both. */
    private AsyncWriter async;
    private boolean closed;

    public Client(Config config) {
        name = Checks.text(config.name);
        if (name.isEmpty() || !Checks.fits(name + "/" + Writer.newTag(), Checks.MAX_CLIENT_BYTES)) {
            throw new IllegalArgumentException("a name has 1 to " + (Checks.MAX_CLIENT_BYTES - 1 - Writer.newTag().length()) + " bytes");
        }
        transport = new Transport(config);
        writer = new Writer(name, transport);
        timeoutMillis = config.timeoutMillis;
    }

    /** Applies a write, and retries until it has a final answer or the time is up. */
    public Outcome write(Write write) {
        return writer.write(write, deadline());
    }

    /**
     * Starts a write, and batches it with whatever else has gathered. Writes to a shard apply in the order of the calls,
     * with those of {@link #write}. It waits while 10,000 have no outcome, or fewer large ones. It needs Android 7.
     * If one slow shard has most of those, the other shards have as many again.
     * An interrupt ends that wait, and the write goes on. On a thread that is interrupted already, the write is not sent.
     *
     * <p>There is no time-out: the write is retried until it has a final answer, or the client is closed. Cancelling the future
     * does not stop it. Futures are completed one at a time on a thread of the client's, so don't wait for one in another's callback.
     */
    public CompletableFuture<Outcome> writeAsync(Write write) {
        AsyncWriter its;
        synchronized (this) {
            if (closed) {
                return CompletableFuture.completedFuture(Outcome.notSent("the client is closed"));
            }
            its = async = async == null ? new AsyncWriter(this, writer) : async;
        }
        return its.write(write);
    }

    /** Why asynchronous writes are not going out, or null. Being offline counts only after 30 s. */
    public synchronized Exception trouble() {
        return async == null ? null : async.trouble();
    }

    /** Returns an id to save, and then give to retry. It ages from now on, so this waits while offline. */
    public WriteId newId(String key) throws WaybillException {
        return writer.newId(Checks.key(key), deadline());
    }

    /** Sends a write under the given id, from any process, and returns its one true outcome. */
    public Outcome retry(WriteId id, Write write) {
        if (!id.key.equals(write.key)) {
            throw new IllegalArgumentException("the id is for another key");
        }
        return id.refusal() == null ? writer.retry(id, write, deadline()) : id.refusal();
    }

    /** Returns a write's result if it has applied, and otherwise makes sure that it never will. */
    public Outcome cancel(WriteId id) {
        try {
            return id.refusal() == null ? Settle.cancel(transport, id, null, new Patience(deadline(), true)) : id.refusal();
        } catch (Unavailable e) {
            return Outcome.unknown(id, e);
        }
    }

    /** Looks up what became of a write, and changes nothing. */
    public Outcome outcome(WriteId id) {
        try {
            return id.refusal() == null ? Outcome.from(id, Settle.lookUp(transport, id, new Patience(deadline(), true)).body, null) : id.refusal();
        } catch (Unavailable e) {
            return Outcome.unknown(id, e);
        }
    }

    /** Reads a record, with every write that has been acknowledged. Null means never written. */
    public StoredRecord get(String key) throws WaybillException {
        return get(key, 0);
    }

    /** Reads a record, perhaps from a near replica. */
    public StoredRecord get(String key, long maxStaleMillis) throws WaybillException {
        String how = maxStaleMillis == 0 ? "" : "&" + stale(maxStaleMillis);
        JSONObject body = transport.read("/v1/record?key=" + escape(key) + how, new Patience(deadline(), true));
        return body == null ? null : new StoredRecord(body);
    }

    /**
     * Reads up to 1,000 records in one round trip, each with up to so many of the newest events of each history.
     * They come in the order of the keys, with null for one that was never written. Each is a strong read of its own.
     */
    public List<StoredRecord> getAll(List<String> keys, int last) throws WaybillException {
        return getAll(keys, last, 0);
    }

    /** Reads up to 1,000 records, perhaps from near replicas. */
    public List<StoredRecord> getAll(List<String> keys, int last, long maxStaleMillis) throws WaybillException {
        if (keys.size() > MAX_RECORDS) {
            throw new IllegalArgumentException("a call reads at most " + MAX_RECORDS + " records");
        }
        StringBuilder list = new StringBuilder();
        for (String key : keys) {
            list.append(list.length() == 0 ? "" : ",").append(JSONObject.quote(Checks.key(key)));
        }
        String stale = maxStaleMillis == 0 ? "" : ",\"maxStaleMillis\":" + bounded(maxStaleMillis);
        String request = "{\"last\":" + notNegative(last) + stale + ",\"keys\":[" + list + "]}";
        List<StoredRecord> records = new ArrayList<>();
        if (keys.isEmpty()) {
            return records;
        }
        for (JSONObject record : Json.objects(transport.read("/v1/records", request, new Patience(deadline(), true)), "records")) {
            records.add(record.optBoolean("found") ? new StoredRecord(record) : null);
        }
        if (records.size() != keys.size()) {
            throw new Unavailable("UNREACHABLE", "an answer with " + records.size() + " records did not come from a node");
        }
        return records;
    }

    /**
     * Lists the keys with a prefix and their records, in the order of the keys' UTF-8 bytes. Its iterators throw {@link WaybillException.Unchecked}.
     * Each page has every write that was acknowledged before it. Together they are no snapshot of one moment.
     */
    public Iterable<Map.Entry<String, StoredRecord>> list(String prefix) {
        return list(prefix, null, MAX_RECORDS);
    }

    /** Lists those above a key, which may be null, and fetches up to so many at a time. */
    public Iterable<Map.Entry<String, StoredRecord>> list(String prefix, String after, int pageSize) {
        return () -> new RecordIterator(this, prefix, after, pageSize);
    }

    /** Reads one page of a list, with 1,000 records at most. A limit of 0 means 100. */
    public RecordPage listPage(String prefix, String after, int limit) throws WaybillException {
        String query = "prefix=" + bound(prefix) + "&after=" + bound(after == null ? "" : after) + "&limit=" + notNegative(limit);
        return new RecordPage(transport.read("/v1/records?" + query, new Patience(deadline(), true)));
    }

    /** Reads one page of a history. Positions count from 1, and 0 means the first that is kept. A limit of 0 means 100. */
    public Page history(String key, String field, long from, int limit) throws WaybillException {
        return history(key, field, from, limit, 0);
    }

    /** Reads one page of a history, perhaps from a near replica. */
    public Page history(String key, String field, long from, int limit, long maxStaleMillis) throws WaybillException {
        String how = maxStaleMillis == 0 ? "cursor=new" : stale(maxStaleMillis);
        return new Page(page(key, field, how + "&from=" + notNegative(from) + "&limit=" + notNegative(limit), deadline()), "");
    }

    /** Reads one page of a history backwards, from a position or for 0 from the newest event. Nodes before format 9 refuse that. */
    public Page historyNewestFirst(String key, String field, long from, int limit) throws WaybillException {
        return historyNewestFirst(key, field, from, limit, 0);
    }

    /** Reads one page of a history backwards, perhaps from a near replica. */
    public Page historyNewestFirst(String key, String field, long from, int limit, long maxStaleMillis) throws WaybillException {
        String how = maxStaleMillis == 0 ? "order=newest" : "order=newest&" + stale(maxStaleMillis);
        return new Page(page(key, field, how + "&from=" + notNegative(from) + "&limit=" + notNegative(limit), deadline()), "");
    }

    /** Reads the newest events of a history, 1,000 at most, oldest first. */
    public Page newest(String key, String field, int count) throws WaybillException {
        return newest(key, field, count, 0);
    }

    /** Reads the newest events of a history, perhaps from a near replica. */
    public Page newest(String key, String field, int count, long maxStaleMillis) throws WaybillException {
        long wanted = Math.min(notNegative(count), MAX_PAGE_EVENTS), deadline = deadline();
        if (bounded(maxStaleMillis) > 0 && wanted > 0) {
            Page only = new Page(page(key, field, stale(maxStaleMillis) + "&last=" + wanted, deadline), "");
            if (only.next == 0) { // Several pages need a cursor, which only the owner can give.
                return only;
            }
        }
        Page newest = new Page(new JSONObject(), "");
        for (String query = "cursor=new&last=" + wanted; newest.events.size() < wanted; ) { // A page that is full ends before the newest.
            JSONObject body = page(key, field, query, deadline);
            newest.events.addAll(new Page(body, "").events);
            if (!body.has("next")) {
                break;
            }
            query = "cursor=" + escape(body.optString("cursor")) + "&limit=" + (wanted - newest.events.size());
        }
        return newest;
    }

    /** Returns a feed's next events after a cursor, or from the first if that is null or empty. It waits for one, through any outage. */
    public Page awaitEvents(String key, String field, String cursor) throws WaybillException {
        Feed feed = new Feed(key);
        for (cursor = cursor == null || cursor.isEmpty() ? "new" : cursor; ; ) {
            JSONObject body = transport.readFeed(feed, pathOf(key, field) + "&cursor=" + escape(cursor));
            Page page = new Page(body, body.optString("cursor"));
            if (!page.events.isEmpty()) {
                return page;
            }
            cursor = page.cursor;
        }
    }

    /** Returns a reader of all changes after a saved cursor, which may be null. */
    public ChangeReader changes(String cursor) {
        return new ChangeReader(transport, cursor);
    }

    /** Ends all retrying. A write that has left ends as UNKNOWN, and one that waits for its turn as not sent. */
    @Override
    public synchronized void close() {
        closed = true;
        transport.close(); // Else a plain write could pass the asynchronous ones that end as unknown.
        if (async != null) {
            async.close();
        }
    }

    private JSONObject page(String key, String field, String query, long deadline) throws WaybillException {
        JSONObject page = transport.read(pathOf(key, field) + "&" + query, new Patience(deadline, true));
        return page == null ? new JSONObject() : page;
    }

    private static String bound(String key) {
        return key.isEmpty() ? "" : escape(Checks.key(key));
    }

    private static String stale(long maxStaleMillis) {
        return "max_stale=" + bounded(maxStaleMillis) + "ms";
    }

    private static long bounded(long maxStaleMillis) {
        return Math.min(notNegative(maxStaleMillis), (1L << 32) - 1);
    }

    static String pathOf(String key, String field) {
        return "/v1/history?key=" + escape(key) + "&field=" + escape(field);
    }

    private long deadline() {
        return Moment.uptime() + timeoutMillis;
    }
}

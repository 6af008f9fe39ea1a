package com.parcelwise.waybill;

import static com.parcelwise.waybill.Checks.notNegative;

import com.parcelwise.waybill.WaybillException.Unavailable;
import java.text.SimpleDateFormat;
import java.util.Date;
import java.util.Locale;
import java.util.TimeZone;
import org.json.JSONObject;

/** Reads every applied write, follow-up and expiry once, in order for each key. Set it up before the first page. It is for one thread at a time. */
public final class ChangeReader {
    /** With RECORDS, each record comes as it is, and then its changes. */
    public enum From { OLDEST, NOW, RECORDS }

    /** A node holds a request for so long, which is well within the silence that a link allows. */
    private static final int WAIT_MILLIS = 2000;
    private static final int MAX_REQUEST = 1_000_000;
    /** A node gives a page 30 s to arrive. So after one that did not, pages are smaller, down to the least. They grow again while they take under QUICK ms. */
    private static final int DEFAULT_SIZE = 1 << 20, LEAST_SIZE = 16 << 10, QUICK = 3000;

    private final Transport transport;
    private String cursor, since = "", prefix = "", name = "";
    private From from = From.OLDEST;
    private long part, parts, maxBytes = DEFAULT_SIZE, size = DEFAULT_SIZE, waitMillis, until;
    private boolean follows, acceptsLoss, ended;
    private final boolean resumes;

    ChangeReader(Transport transport, String cursor) {
        this.transport = transport;
        this.cursor = cursor == null ? "" : Checks.text(cursor);
        resumes = !this.cursor.isEmpty();
    }

    /** Says where to start without a cursor. */
    public ChangeReader from(From from) {
        this.from = from;
        since = "";
        return this;
    }

    /** Without a cursor, starts with the changes at or after a time. It needs format 9. */
    public ChangeReader from(Date time) {
        SimpleDateFormat rfc3339 = new SimpleDateFormat("yyyy-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.US);
        rfc3339.setTimeZone(TimeZone.getTimeZone("UTC"));
        since = rfc3339.format(time);
        from = From.OLDEST;
        return this;
    }

    /** Keeps going. Otherwise the pages end once they have every change that was acknowledged before the first. */
    public ChangeReader follow() {
        follows = true;
        return this;
    }

    /** Keeps to the keys that start with a prefix. */
    public ChangeReader prefix(String prefix) {
        this.prefix = Checks.text(prefix);
        return this;
    }

    /** Keeps to one part of the shards, from 1 to parts. */
    public ChangeReader part(int part, int parts) {
        this.part = notNegative(part);
        this.parts = notNegative(parts);
        return this;
    }

    /** Has the nodes' metrics show the lag. */
    public ChangeReader name(String name) {
        this.name = Checks.text(name);
        return this;
    }

    /** Goes on as {@link #from} says where it would be refused as TRIMMED or REWOUND, until it has first caught up. */
    public ChangeReader acceptLoss() {
        acceptsLoss = true;
        return this;
    }

    /** That is about half the size of the largest page. The default is 1 MiB. */
    public ChangeReader maxBytes(int maxBytes) {
        this.maxBytes = notNegative(maxBytes) == 0 ? DEFAULT_SIZE : maxBytes;
        size = this.maxBytes;
        return this;
    }

    /** Returns the next page, which may be empty, or null at the end. It waits out any outage. */
    public ChangePage next() throws WaybillException {
        if (ended) {
            return null;
        }
        long began = Moment.uptime();
        JSONObject body = ask();
        if (Moment.uptime() - began < QUICK && body.optBoolean("more")) {
            size = Math.min(2 * size, maxBytes);
        }
        ChangePage page = new ChangePage(body);
        until = follows || until != 0 ? until : Json.number(body, "now") + 1;
        ended = !follows && page.through >= until;
        acceptsLoss &= body.optBoolean("more");
        waitMillis = WAIT_MILLIS;
        cursor = page.cursor;
        return page;
    }

    private JSONObject ask() throws WaybillException {
        Patience patience = new Patience(Monitor.NEVER) {
            @Override
            boolean givesUp(Response last) {
                return shrinks(last.cause);
            }
        };
        while (true) {
            try {
                return transport.read("/v1/changes", request(), patience);
            } catch (Unavailable e) {
                if (!shrinks(e.code)) {
                    throw e;
                }
                size = Math.max(size / 4, LEAST_SIZE);
            }
        }
    }

    private boolean shrinks(String cause) {
        return cause.equals("UNREACHABLE") && size > LEAST_SIZE;
    }

    private String request() {
        // A request has a cursor or a time, so the time can't say where lost shards go on.
        boolean accepts = acceptsLoss && (!resumes || since.isEmpty());
        String request = "{\"cursor\":" + JSONObject.quote(cursor.isEmpty() ? since : cursor)
                + ",\"prefix\":" + JSONObject.quote(prefix) + ",\"name\":" + JSONObject.quote(name)
                + ",\"from\":\"" + from + "\",\"part\":" + part + ",\"parts\":" + parts + ",\"maxBytes\":" + size
                + ",\"waitMillis\":" + waitMillis + ",\"until\":\"" + until + "\",\"acceptLoss\":" + accepts + "}";
        if (request.length() > MAX_REQUEST) {
            throw new IllegalArgumentException("the cursor, the prefix or the name is far too long");
        }
        return request;
    }
}

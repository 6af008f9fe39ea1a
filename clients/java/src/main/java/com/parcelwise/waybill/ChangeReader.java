package com.parcelwise.waybill;

import static com.parcelwise.waybill.Checks.notNegative;

import org.json.JSONObject;

/** Reads every applied write, follow-up and expiry once, in order for each key. Set it up before the first page. It is for one thread at a time. */
public final class ChangeReader {
    /** With RECORDS, each record comes as it is, and then its changes. */
    public enum From { OLDEST, NOW, RECORDS }

    /** A node holds a request for so long, which is well within the silence that a link allows. */
    private static final int WAIT_MILLIS = 2000;
    private static final int MAX_REQUEST = 1_000_000;

    private final Transport transport;
    private String cursor, prefix = "", name = "";
    private From from = From.OLDEST;
    private long part, parts, maxBytes, waitMillis, until;
    private boolean follows, acceptsLoss, ended;

    ChangeReader(Transport transport, String cursor) {
        this.transport = transport;
        this.cursor = cursor == null ? "" : Checks.text(cursor);
    }

    /** Says where to start without a cursor. */
    public ChangeReader from(From from) {
        this.from = from;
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

    /** That is about half the size of a page, which must arrive within 30 s. The default is 1 MiB. */
    public ChangeReader maxBytes(int maxBytes) {
        this.maxBytes = notNegative(maxBytes);
        return this;
    }

    /** Returns the next page, which may be empty, or null at the end. It waits out any outage. */
    public ChangePage next() throws WaybillException {
        if (ended) {
            return null;
        }
        String request = "{\"cursor\":" + JSONObject.quote(cursor) + ",\"prefix\":" + JSONObject.quote(prefix) + ",\"name\":" + JSONObject.quote(name)
                + ",\"from\":\"" + from + "\",\"part\":" + part + ",\"parts\":" + parts + ",\"maxBytes\":" + maxBytes
                + ",\"waitMillis\":" + waitMillis + ",\"until\":\"" + until + "\",\"acceptLoss\":" + acceptsLoss + "}";
        if (request.length() > MAX_REQUEST) {
            throw new IllegalArgumentException("the cursor, the prefix or the name is far too long");
        }
        JSONObject body = transport.read("/v1/changes", request, new Patience(Monitor.NEVER));
        ChangePage page = new ChangePage(body);
        until = follows || until != 0 ? until : Json.number(body, "now") + 1;
        ended = !follows && page.through >= until;
        acceptsLoss &= body.optBoolean("more");
        waitMillis = WAIT_MILLIS;
        cursor = page.cursor;
        return page;
    }
}

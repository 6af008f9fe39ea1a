package com.parcelwise.waybill;

import java.util.Map;
import java.util.TreeMap;
import org.json.JSONObject;

/** A record's fields. A history appears as its length. */
public final class StoredRecord {
    public final Map<String, Long> counters, histories;
    public final Map<String, String> states;
    /** Cluster time in microseconds, or 0 for never. */
    public final long expiresAt;
    /** From {@link Client#getAll}: the newest events of each history, oldest first. */
    public final Map<String, Page> events = new TreeMap<>();

    StoredRecord(JSONObject body) {
        counters = Json.numbers(body.optJSONObject("counters"));
        histories = Json.numbers(body.optJSONObject("histories"));
        states = Json.strings(body.optJSONObject("states"));
        expiresAt = Json.number(body, "expiresAt");
        JSONObject pages = body.optJSONObject("events");
        for (String field : histories.keySet()) {
            if (pages != null && pages.optJSONObject(field) != null) {
                events.put(field, new Page(pages.optJSONObject(field), ""));
            }
        }
    }
}

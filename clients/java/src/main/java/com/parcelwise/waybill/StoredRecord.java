package com.parcelwise.waybill;

import java.util.Map;
import org.json.JSONObject;

/** A record's fields. A history appears as its length. */
public final class StoredRecord {
    public final Map<String, Long> counters, histories;
    public final Map<String, String> states;
    /** Cluster time in microseconds, or 0 for never. */
    public final long expiresAt;

    StoredRecord(JSONObject body) {
        counters = Json.numbers(body.optJSONObject("counters"));
        histories = Json.numbers(body.optJSONObject("histories"));
        states = Json.strings(body.optJSONObject("states"));
        expiresAt = Json.number(body, "expiresAt");
    }
}

package com.parcelwise.waybill;

import java.util.LinkedHashMap;
import java.util.Map;
import org.json.JSONObject;

/** One page of a list. It may be short or empty, and still not be the last. */
public final class RecordPage {
    /** In the order of the keys' UTF-8 bytes. */
    public final Map<String, StoredRecord> records = new LinkedHashMap<>();
    /** The following page's {@code after}, or null on the last. */
    public final String next;

    RecordPage(JSONObject body) {
        for (JSONObject record : Json.objects(body, "records")) {
            records.put(record.optString("key"), new StoredRecord(record));
        }
        next = body.has("next") ? body.optString("next") : null;
    }
}

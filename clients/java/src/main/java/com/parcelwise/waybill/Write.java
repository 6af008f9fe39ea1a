package com.parcelwise.waybill;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.json.JSONArray;
import org.json.JSONException;
import org.json.JSONObject;

/** Operations on one record, which apply all or not at all. It has no id yet, and is immutable. */
public final class Write {
    /** That fits the largest write, even if JSON escapes every byte of it. */
    private static final int MAX_BYTES = 2_000_000;

    public final String key;
    /** The body of the request, but for the id. */
    final String json;

    Write(String key, String json) {
        // A node may hang up on such a write, which would look like an outage.
        if (json.getBytes(UTF_8).length > MAX_BYTES) {
            throw new IllegalArgumentException("a write has at most " + MAX_BYTES + " bytes");
        }
        this.key = Checks.key(key);
        this.json = json;
    }

    public static Write of(String key, Op... ops) {
        try {
            return new Write(key, toJson(key, ops).toString());
        } catch (JSONException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** Returns this write with a follow-up: operations on another record, which apply exactly once if the write does. */
    public Write then(String otherKey, Op... ops) {
        try {
            JSONObject write = new JSONObject(json);
            return new Write(key, write.put("then", Json.list(write, "then").put(toJson(otherKey, ops))).toString());
        } catch (JSONException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private static JSONObject toJson(String key, Op[] ops) throws JSONException {
        JSONArray list = new JSONArray();
        for (Op op : ops) {
            list.put(new JSONObject(op.json));
        }
        return new JSONObject().put("key", Checks.text(key)).put("ops", list);
    }
}

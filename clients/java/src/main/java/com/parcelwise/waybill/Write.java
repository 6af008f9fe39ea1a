package com.parcelwise.waybill;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.json.JSONException;
import org.json.JSONObject;

/** Operations on one record, which apply all or not at all. It has no id yet, and is immutable. */
public final class Write {
    /** That fits the largest write, if each of JSON's escapes counts as one byte. */
    private static final int MAX_BYTES = 300_000;

    public final String key;
    /** The body of the request, but for the id. */
    final String json;

    Write(String key, String json) {
        this.key = Checks.key(key);
        this.json = json;
    }

    public static Write of(String key, Op... ops) {
        return checked(key, toJson(key, ops));
    }

    /** Returns this write with a follow-up: operations on another record, which apply exactly once if the write does. */
    public Write then(String otherKey, Op... ops) {
        try {
            JSONObject write = new JSONObject(json);
            return checked(key, write.put("then", Json.list(write, "then").put(new JSONObject(toJson(otherKey, ops)))).toString());
        } catch (JSONException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** About how many bytes it takes in a request. */
    int size() {
        return json.getBytes(UTF_8).length;
    }

    int opCount() {
        try {
            return new JSONObject(json).getJSONArray("ops").length();
        } catch (JSONException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** What a cancel or a look-up has in place of a write. */
    static String keyAlone(String key) {
        return "{\"key\":" + JSONObject.quote(key) + "}";
    }

    /** For a cancel or a look-up that is to be answered even if the token does not cover the key. */
    static String keyForFate(String key) {
        return "{\"fateSuffices\":true," + keyAlone(key).substring(1);
    }

    private static Write checked(String key, String json) {
        // A node may hang up on such a write, or a gateway refuse it, which would look like an outage.
        if (json.length() > MAX_BYTES / 3 && json.replaceAll("\\\\u....|\\\\.", "?").getBytes(UTF_8).length > MAX_BYTES) {
            throw new IllegalArgumentException("a write has at most " + MAX_BYTES + " bytes");
        }
        return new Write(key, json);
    }

    private static String toJson(String key, Op[] ops) {
        StringBuilder json = new StringBuilder("{\"key\":").append(JSONObject.quote(Checks.text(key))).append(",\"ops\":[");
        for (int i = 0; i < ops.length; i++) {
            json.append(i == 0 ? "" : ",").append(ops[i].json);
        }
        return json.append("]}").toString();
    }
}

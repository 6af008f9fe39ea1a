package com.parcelwise.waybill;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.json.JSONException;
import org.json.JSONObject;

/** Operations on a record, and on those of its parts, which apply all or not at all. It has no id yet, and is immutable. */
public final class Write {
    /** That fits the largest write, if each of JSON's escapes counts as one byte. */
    private static final int MAX_BYTES = 300_000;
    private static final int MAX_PARTS = 16;

    public final String key;
    /** The body of the request, but for the id. */
    final String json;
    final List<String> partKeys;

    private Write(String key, String json, List<String> partKeys) {
        this.key = Checks.key(key);
        this.json = json;
        this.partKeys = partKeys;
    }

    /** Returns the write that an outbox has stored. */
    static Write stored(JSONObject content) throws JSONException {
        List<String> partKeys = new ArrayList<>();
        for (JSONObject part : Json.objects(content, "with")) {
            partKeys.add(part.getString("key"));
        }
        return new Write(content.getString("key"), content.toString(), partKeys);
    }

    public static Write of(String key, Op... ops) {
        return checked(key, toJson(key, ops), new ArrayList<>());
    }

    /** Returns this write with a follow-up: operations on another record, which apply exactly once if the write does. */
    public Write then(String otherKey, Op... ops) {
        return checked(key, jsonWith("then", otherKey, ops), partKeys);
    }

    /**
     * Returns this write with a part: operations on another record, which apply together with the write or not at all.
     * They may have conditions. Parts need a cluster in format 9. Put the busiest record in the write's own key.
     */
    public Write with(String otherKey, Op... ops) {
        if (partKeys.size() == MAX_PARTS || key.equals(Checks.key(otherKey)) || partKeys.contains(otherKey)) {
            throw new IllegalArgumentException("a write has up to " + MAX_PARTS + " parts, each with a key of its own");
        }
        List<String> keys = new ArrayList<>(partKeys);
        keys.add(otherKey);
        return checked(key, jsonWith("with", otherKey, ops), keys);
    }

    /** About how many bytes it takes in a request. */
    int size() {
        return json.getBytes(UTF_8).length;
    }

    /** About the bytes of its results: so many for each part and each operation, and the states that it sets. */
    int resultsSize(int opSize) {
        JSONObject write = parsed(json);
        int size = resultsSize(write, opSize);
        for (JSONObject part : Json.objects(write, "with")) {
            size += opSize + resultsSize(part, opSize);
        }
        return size;
    }

    private static int resultsSize(JSONObject record, int opSize) {
        int size = 0;
        for (JSONObject op : Json.objects(record, "ops")) {
            String state = stateSetBy(op);
            size += opSize + (state == null ? 0 : JSONObject.quote(state).getBytes(UTF_8).length);
        }
        return size;
    }

    /** Returns the state that an operation of a part sets, or null if it sets none. */
    String stateSetBy(int part, int op) {
        List<JSONObject> parts = Json.objects(parsed(json), "with");
        return stateSetBy(part < parts.size() ? Json.list(parts.get(part), "ops").optJSONObject(op) : null);
    }

    private static String stateSetBy(JSONObject op) {
        JSONObject arguments = op == null ? null : op.optJSONObject(op.has("move") ? "move" : "set");
        return arguments == null ? null : arguments.optString("to");
    }

    /** What a cancel or a look-up has in place of a write. */
    static String keyAlone(String key) {
        return "{\"key\":" + JSONObject.quote(key) + "}";
    }

    /** For a cancel or a look-up that is to be answered even if the token does not cover the key. */
    static String keyForFate(String key) {
        return "{\"fateSuffices\":true," + keyAlone(key).substring(1);
    }

    private String jsonWith(String list, String otherKey, Op[] ops) {
        try {
            JSONObject write = parsed(json);
            return write.put(list, Json.list(write, list).put(parsed(toJson(otherKey, ops)))).toString();
        } catch (JSONException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private static JSONObject parsed(String json) {
        try {
            return new JSONObject(json);
        } catch (JSONException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private static Write checked(String key, String json, List<String> partKeys) {
        // A node may hang up on such a write, or a gateway refuse it, which would look like an outage.
        if (json.length() > MAX_BYTES / 3 && json.replaceAll("\\\\u....|\\\\.", "?").getBytes(UTF_8).length > MAX_BYTES) {
            throw new IllegalArgumentException("a write has at most " + MAX_BYTES + " bytes");
        }
        return new Write(key, json, partKeys);
    }

    private static String toJson(String key, Op[] ops) {
        StringBuilder json = new StringBuilder("{\"key\":").append(JSONObject.quote(Checks.text(key))).append(",\"ops\":[");
        for (int i = 0; i < ops.length; i++) {
            json.append(i == 0 ? "" : ",").append(ops[i].json);
        }
        return json.append("]}").toString();
    }
}

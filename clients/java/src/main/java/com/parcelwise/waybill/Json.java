package com.parcelwise.waybill;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.json.JSONArray;
import org.json.JSONObject;

/** Reads protobuf's JSON, in which a 64-bit number is a string and a zero may be left out. */
final class Json {
    private Json() {}

    /** Android's own getLong would go through a double, and lose digits. */
    static long number(JSONObject json, String name) {
        return Long.parseLong(json.optString(name, "0"));
    }

    static JSONArray list(JSONObject json, String name) {
        JSONArray list = json.optJSONArray(name);
        return list == null ? new JSONArray() : list;
    }

    /** Anything else in the list counts as an empty object. */
    static List<JSONObject> objects(JSONObject json, String name) {
        JSONArray list = list(json, name);
        List<JSONObject> objects = new ArrayList<>();
        for (int i = 0; i < list.length(); i++) {
            objects.add(list.opt(i) instanceof JSONObject ? list.optJSONObject(i) : new JSONObject());
        }
        return objects;
    }

    static Map<String, String> strings(JSONObject json) {
        Map<String, String> map = new TreeMap<>();
        for (Iterator<?> names = json == null ? Collections.emptyIterator() : json.keys(); names.hasNext(); ) {
            String name = (String) names.next();
            map.put(name, json.optString(name));
        }
        return map;
    }

    static Map<String, Long> numbers(JSONObject json) {
        Map<String, Long> map = new TreeMap<>();
        for (String name : strings(json).keySet()) {
            map.put(name, number(json, name));
        }
        return map;
    }
}

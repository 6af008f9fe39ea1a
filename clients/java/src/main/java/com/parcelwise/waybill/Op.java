package com.parcelwise.waybill;

import org.json.JSONObject;

/** One operation of a write. It is immutable. */
public final class Op {
    final String json;

    private Op(String kind, String... namesAndValues) {
        StringBuilder text = new StringBuilder("{\"").append(kind).append("\":{");
        for (int i = 0; i < namesAndValues.length; i += 2) {
            text.append(i == 0 ? "\"" : ",\"").append(namesAndValues[i]).append("\":").append(JSONObject.quote(Checks.text(namesAndValues[i + 1])));
        }
        json = text.append("}}").toString();
    }

    /** Adds to a counter. The result is the total. */
    public static Op add(String field, long amount) {
        return new Op("add", "field", field, "amount", Long.toString(amount));
    }

    /** Adds to a counter, unless the total would pass min or max. */
    public static Op add(String field, long amount, long min, long max) {
        return new Op("add", "field", field, "amount", Long.toString(amount), "min", Long.toString(min), "max", Long.toString(max));
    }

    /** Adds an event to a history. The result is its position. */
    public static Op append(String field, String event) {
        return new Op("append", "field", field, "event", event);
    }

    /** Changes a state, if it is {@code from}. One that was never set is "". The result is the new state. */
    public static Op move(String field, String from, String to) {
        return new Op("move", "field", field, "from", from, "to", to);
    }

    /** Sets a state, whatever it was. The result is the new state. */
    public static Op set(String field, String to) {
        return new Op("set", "field", field, "to", to);
    }

    /** Deletes a field of any kind. The result is whether it was there. */
    public static Op delete(String field) {
        return new Op("delete", "field", field);
    }

    /** Drops a history's events below a position. The result is the first position that is kept. */
    public static Op trim(String field, long before) {
        return new Op("trim", "field", field, "before", Long.toString(Checks.notNegative(before)));
    }

    /** Sets the record's time to live, or clears it with 0. The result is the deadline, in cluster time. */
    public static Op expire(int seconds) {
        return new Op("expire", "ttl_seconds", Long.toString(Checks.notNegative(seconds)));
    }
}

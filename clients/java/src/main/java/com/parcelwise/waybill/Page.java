package com.parcelwise.waybill;

import java.util.ArrayList;
import java.util.List;
import org.json.JSONObject;

/** A part of a history. */
public final class Page {
    public static final class Event {
        public final long position;
        public final String event;
        /** With seq, the id of the write that appended it. */
        public final String client;
        public final long seq;

        Event(JSONObject json) {
            position = Json.number(json, "position");
            event = json.optString("event");
            client = json.optString("client");
            seq = Json.number(json, "seq");
        }
    }

    public final List<Event> events = new ArrayList<>();
    /** Where the next page starts, or 0 on the last. */
    public final long next;
    /** From {@link Client#awaitEvents}: save it with the effects of these events, and give it to the next call. */
    public final String cursor;

    Page(JSONObject body, String cursor) {
        for (JSONObject event : Json.objects(body, "events")) {
            events.add(new Event(event));
        }
        this.cursor = cursor;
        next = Json.number(body, "next");
    }
}

package com.parcelwise.waybill;

import java.io.IOException;
import org.json.JSONException;
import org.json.JSONObject;

/** A write in an outbox. */
final class Entry {
    long number;
    Write write;
    String note;
    /** The write's own identity. It is empty in those that 1.0.0 queued. */
    String client;
    /** The least seq that its identity has left, or 0. */
    long floor;
    /** Null until it is about to be sent. */
    WriteId id;
    /** The outbox has set out to shut that id out, by a cancel of the next seq. */
    boolean cancelling;
    /** Null until it is settled. */
    Outcome outcome;

    String encode() throws IOException {
        try {
            JSONObject json = new JSONObject().put("write", new JSONObject(write.json)).put("note", note).put("client", client);
            json.putOpt("floor", floor == 0 ? null : Long.toString(floor)).putOpt("id", id == null ? null : id.addTo(new JSONObject()));
            json.putOpt("cancelling", cancelling ? true : null);
            return json.putOpt("answer", outcome == null ? null : outcome.answer()).toString();
        } catch (JSONException e) {
            throw new IOException(e);
        }
    }

    int opCount() throws IOException {
        try {
            return new JSONObject(write.json).getJSONArray("ops").length();
        } catch (JSONException e) {
            throw new IOException(e);
        }
    }

    static Entry decode(long number, String text) throws IOException {
        try {
            JSONObject json = new JSONObject(text), write = json.getJSONObject("write");
            Entry entry = new Entry();
            entry.number = number;
            entry.write = new Write(write.getString("key"), write.toString());
            entry.note = json.optString("note");
            entry.client = json.optString("client");
            entry.floor = Json.number(json, "floor");
            entry.id = json.has("id") ? WriteId.from(json.getJSONObject("id")) : null;
            entry.cancelling = json.optBoolean("cancelling");
            entry.outcome = json.has("answer") ? Outcome.from(entry.id, json.getJSONObject("answer")) : null;
            return entry;
        } catch (JSONException e) {
            throw new IOException(e);
        }
    }
}

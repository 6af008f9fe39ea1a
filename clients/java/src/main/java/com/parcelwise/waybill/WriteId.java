package com.parcelwise.waybill;

import org.json.JSONException;
import org.json.JSONObject;

/** Client and seq name a write, and key finds its shard. */
public final class WriteId {
    public final String client;
    public final long seq;
    public final String key;

    public WriteId(String client, long seq, String key) {
        this.client = Checks.text(client);
        this.seq = seq;
        this.key = Checks.text(key);
    }

    static WriteId from(JSONObject json) throws JSONException {
        return new WriteId(json.getString("client"), Json.number(json, "seq"), json.getString("key"));
    }

    JSONObject addTo(JSONObject json) throws JSONException {
        return json.put("client", client).put("seq", Long.toString(seq)).put("key", key);
    }

    /** No node takes any other. */
    boolean isPossible() {
        return Checks.fits(client, Checks.MAX_CLIENT_BYTES) && Checks.fits(key, Checks.MAX_KEY_BYTES) && seq >= Checks.MIN_SEQ && seq <= Checks.MAX_SEQ;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof WriteId && seq == ((WriteId) other).seq && client.equals(((WriteId) other).client) && key.equals(((WriteId) other).key);
    }

    @Override
    public int hashCode() {
        return toString().hashCode();
    }

    @Override
    public String toString() {
        return client + " " + seq + " " + key;
    }
}

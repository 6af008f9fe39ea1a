package com.parcelwise.waybill;

import org.json.JSONException;
import org.json.JSONObject;

/** Client and seq name a write, and key finds its shard. */
public final class WriteId {
    public final String client;
    public final long seq;
    public final String key;

    public WriteId(String client, long seq, String key) {
        this.client = client;
        this.seq = seq;
        this.key = key;
    }

    static WriteId from(JSONObject json) throws JSONException {
        return new WriteId(json.getString("client"), Json.number(json, "seq"), json.getString("key"));
    }

    JSONObject addTo(JSONObject json) throws JSONException {
        return json.put("client", client).put("seq", Long.toString(seq)).put("key", key);
    }

    @Override
    public String toString() {
        return client + " " + seq + " " + key;
    }
}

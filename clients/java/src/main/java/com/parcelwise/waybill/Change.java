package com.parcelwise.waybill;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.json.JSONObject;

/** One thing that happened to a record. */
public final class Change {
    /** RECORD is no change, but the record as it was, for a consumer that started from the records. */
    public enum Kind { WRITE, FOLLOW_UP, EXPIRY, RECORD }

    /** One operation of a change. */
    public static final class Operation {
        /** As HTTP has them: such as "add", with "field" and "amount". */
        public final String name;
        public final Map<String, String> arguments;
        /** As in {@link Outcome#results}. */
        public final Object result;

        Operation(JSONObject op, JSONObject result) {
            name = String.valueOf(op.keys().next());
            arguments = Json.strings(op.optJSONObject(name));
            this.result = Outcome.resultOf(result);
        }
    }

    public final Kind kind;
    public final int shard;
    /** It rises from one change of a shard to the next. */
    public final long position;
    /** Cluster time in microseconds. */
    public final long time;
    public final String key;
    /** With seq, the id of the write, also for its follow-up. Other kinds have "" and 0. */
    public final String client;
    public final long seq;
    public final List<Operation> ops = new ArrayList<>();
    /** Null but for a RECORD. */
    public final StoredRecord record;

    Change(JSONObject json) {
        kind = Kind.valueOf(json.optString("kind", "WRITE"));
        shard = json.optInt("shard");
        position = Json.number(json, "position");
        time = Json.number(json, "time");
        key = json.optString("key");
        client = json.optString("client");
        seq = Json.number(json, "seq");
        for (JSONObject op : Json.objects(json, "ops")) {
            ops.add(new Operation(op, Json.list(json, "results").optJSONObject(ops.size())));
        }
        record = kind == Kind.RECORD ? new StoredRecord(json.optJSONObject("record")) : null;
    }
}

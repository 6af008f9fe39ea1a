package com.parcelwise.waybill;

import com.parcelwise.waybill.internal.KeyHash;
import com.parcelwise.waybill.internal.Queued;
import org.json.JSONObject;

/** Client and seq name a write, and key finds its shard. Save all five fields if you can. */
public final class WriteId {
    public final String client;
    public final long seq;
    public final String key;
    /** Names the cluster and its latest recovery, or is empty. Without it, only the clocks tell whether the id is from before a restore. */
    public final String lineage;
    /** A hash of the key that the id was made for, or 0. An id with another key is refused. */
    public final long seal;

    public WriteId(String client, long seq, String key) {
        this(client, seq, key, "", 0);
    }

    public WriteId(String client, long seq, String key, String lineage, long seal) {
        this.client = Checks.text(client);
        this.seq = seq;
        this.key = Checks.text(key);
        this.lineage = Checks.text(lineage);
        this.seal = seal;
    }

    static WriteId sealed(String client, long seq, String key, String lineage) {
        return new WriteId(client, seq, key, lineage, sealOf(key));
    }

    static WriteId of(Queued write) {
        return sealed(write.identity(), write.seq, write.key, write.lineage);
    }

    /** Returns the body of a request: the content, which is an object with a key, with an id added. */
    static String body(String client, long seq, String lineage, long after, String content) {
        return "{\"client\":" + JSONObject.quote(client) + (after == 0 ? "" : ",\"strict\":true,\"after\":\"" + after + "\"") + ",\"seq\":\"" + seq
                + (lineage.isEmpty() ? "\"," : "\",\"lineage\":" + JSONObject.quote(lineage) + ",") + content.substring(1);
    }

    /** Returns how any call for this id ends without being sent, or null if it may be sent. */
    Outcome refusal() {
        return !isPossible() ? Outcome.impossible(this) : seal != 0 && seal != sealOf(key) ? Outcome.misplaced(this) : null;
    }

    private static long sealOf(String key) {
        return KeyHash.of(key) & 0xFFFFFFFFL | 1;
    }

    /** No node takes any other. */
    private boolean isPossible() {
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

package com.parcelwise.waybill.internal;

import java.util.ArrayList;
import java.util.List;

/** What a node said to a call. Anything else is silence. */
public final class Reply {
    /** Cluster time. It and the lineage are empty if the node told none. */
    public long now;
    public String lineage = "";
    /** Set if the call was refused whole. */
    public Answer refusal;
    /** That of the request as it was sent. */
    public String checksum = "";
    /** One for each item, or one for a claim. */
    public final List<Answer> answers = new ArrayList<>();

    /** These answer a greeting. Stuck shards have had no owner for seconds. */
    public long shards, window;
    public boolean writable;
    public final List<Long> stuckShards = new ArrayList<>();

    /** These answer a read. A record that was never written has no events. */
    public final List<String> events = new ArrayList<>();
    public boolean more;

    boolean refusesToken(Answer answer) {
        return answer != null && answer.isAboutToken() && !answer.isGarbled(checksum);
    }
}

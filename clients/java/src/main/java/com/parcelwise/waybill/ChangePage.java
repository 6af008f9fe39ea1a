package com.parcelwise.waybill;

import java.util.ArrayList;
import java.util.List;
import org.json.JSONArray;
import org.json.JSONObject;

/** Some changes, with each shard's in order. */
public final class ChangePage {
    public final List<Change> changes = new ArrayList<>();
    /** Save it with the effects of these changes, even if there are none. */
    public final String cursor;
    /** Every change that was acknowledged before this cluster time has been given. */
    public final long through;
    /** The shards in which this page has accepted a loss. */
    public final List<Integer> lost = new ArrayList<>();
    /** Another after each recovery or restore, when positions may go back. */
    public final String lineage;

    ChangePage(JSONObject body) {
        for (JSONObject change : Json.objects(body, "changes")) {
            changes.add(new Change(change));
        }
        cursor = body.optString("cursor");
        lineage = body.optString("lineage");
        through = Json.number(body, "through");
        JSONArray shards = Json.list(body, "lost");
        for (int i = 0; i < shards.length(); i++) {
            lost.add(shards.optInt(i));
        }
    }
}

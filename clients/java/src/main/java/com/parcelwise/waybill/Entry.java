package com.parcelwise.waybill;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.parcelwise.waybill.internal.Answer;
import com.parcelwise.waybill.internal.Queued;
import java.io.IOException;
import org.json.JSONException;
import org.json.JSONObject;

/** A write in an outbox, as its row has it. */
final class Entry {
    /** The room that a row keeps for its id and result, and for each operation's part of that. */
    private static final int STATE_ROOM = 512, OP_ROOM = 32;

    final Write write;
    final String note;
    final Queued state;
    /** Its row is never shorter than so many bytes. */
    final int rowSize;

    /** A new one, which has no state yet. */
    Entry(Write write, String note) {
        this(write, note, new Queued(), write.size() + JSONObject.quote(note).getBytes(UTF_8).length + STATE_ROOM + write.resultsSize(OP_ROOM));
    }

    private Entry(Write write, String note, Queued state, int rowSize) {
        this.write = write;
        this.note = note;
        this.state = state;
        this.rowSize = rowSize;
    }

    Entry with(Queued newState) {
        return new Entry(write, note, newState, rowSize);
    }

    boolean isSettled() {
        return state.result != null;
    }

    Outcome outcome() {
        return new Outcome(WriteId.of(state), state.result, write);
    }

    String encode() throws IOException {
        try {
            JSONObject json = new JSONObject().put("note", note).put("stream", state.stream).put("lineage", state.lineage);
            json.put("seq", Long.toString(state.seq)).put("floor", Long.toString(state.floor));
            json.putOpt("client", state.client.isEmpty() ? null : state.client).putOpt("void", state.isVoid ? true : null);
            json.putOpt("former", state.former == 0 ? null : Long.toString(state.former));
            json.putOpt("since", state.since == 0 ? null : Long.toString(state.since)).putOpt("release", state.release.isEmpty() ? null : state.release);
            json.putOpt("heard", state.heard == 0 ? null : Long.toString(state.heard));
            json.putOpt("floorLineage", state.floorLineage.isEmpty() || state.result != null ? null : state.floorLineage);
            Answer result = state.result;
            if (result != null) {
                JSONObject answer = new JSONObject().put("outcome", result.outcome).put("cause", result.cause).put("reason", result.reason);
                for (String name : new String[] {"results", "with", "failedPart", "failedOp", "current"}) {
                    answer.putOpt(name, Response.bodyOf(result).opt(name));
                }
                json.put("answer", answer);
            }
            // Release 1.0.0 opens a file of any version. It must not find a "write" here, as it would give that a second id.
            return "{\"content\":" + write.json + "," + json.toString().substring(1);
        } catch (JSONException e) {
            throw new IOException(e);
        }
    }

    static Entry decode(long number, String text) throws IOException {
        try {
            JSONObject json = new JSONObject(text), content = json.getJSONObject(json.has("content") ? "content" : "write");
            Write write = Write.stored(content);
            Queued state = json.has("content") ? stateOf(json) : stateOfOlder(json);
            state.number = number;
            state.key = write.key;
            state.with = write.partKeys;
            state.size = write.size();
            state.result = json.has("answer") ? Response.answerOf(json.getJSONObject("answer")) : null;
            return new Entry(write, json.optString("note"), state, text.getBytes(UTF_8).length);
        } catch (JSONException e) {
            throw new IOException(e);
        }
    }

    /** Returns the device's name in an identity. */
    static String nameIn(String identity) {
        return identity.replaceFirst("/[^/]*$", "");
    }

    private static Queued stateOf(JSONObject json) {
        Queued state = new Queued();
        state.stream = json.optString("stream");
        state.client = json.optString("client");
        state.seq = Json.number(json, "seq");
        state.isVoid = json.optBoolean("void");
        state.lineage = json.optString("lineage");
        state.floor = Json.number(json, "floor");
        state.floorLineage = json.optString("floorLineage");
        state.former = Json.number(json, "former");
        state.since = Json.number(json, "since");
        state.heard = Json.number(json, "heard");
        state.release = json.optString("release");
        return state;
    }

    /** Release 1.1.0 gave each write an identity, and noted a cancel of the seq after its id's. Release 1.0.0 did neither. */
    private static Queued stateOfOlder(JSONObject json) {
        Queued state = new Queued();
        state.stream = json.optString("client");
        state.floor = Math.max(Json.number(json, "floor") - 1, 0);
        state.release = state.stream.isEmpty() ? "1.0.0" : "1.1.0";
        JSONObject id = json.optJSONObject("id");
        if (id == null) {
            return state;
        }
        String client = id.optString("client");
        state.seq = Json.number(id, "seq");
        if (state.stream.isEmpty()) { // Its backup must come to the same stream, under any name.
            state.stream = nameIn(client) + "/" + String.format("%016x", state.seq);
        }
        state.client = client.equals(state.stream) ? "" : client;
        state.floor = json.optBoolean("cancelling") ? state.seq + 1 : state.floor;
        return state;
    }
}

package com.parcelwise.waybill;

import com.parcelwise.waybill.internal.Answer;
import java.util.ArrayList;
import java.util.List;
import org.json.JSONObject;

/** How a write ended. */
public final class Outcome {
    public enum Kind {
        /** It applied, once. */
        APPLIED,
        /** It has not applied and never will, so it may be issued again. */
        NOT_APPLIED,
        /** The cluster would not take it. Mend it. */
        INVALID,
        /** It may have applied, so long ago that the cluster no longer knows. */
        EXPIRED,
        /** It may have applied, or may yet. Retry or cancel its id, and never issue it again. */
        UNKNOWN
    }

    public final Kind kind;
    /** Null only with the cause NOT_SENT. Its seq is 0 if a queued write has expired before it had one. */
    public final WriteId id;
    /**
     * For each operation of an applied write: a Long for a total, a position or a deadline, a String for a state, or a Boolean.
     * After a restore, the state of a record that was erased may be null.
     */
    public final List<Object> results = new ArrayList<>();
    /** The results of each part. From cancel and outcome a part's states are null, and a token for prefixes gets no such results. */
    public final List<List<Object>> parts = new ArrayList<>();
    /** That of the record whose condition failed, if the write has parts. Otherwise it is empty. */
    public final String failedKey;
    /** The index of the operation whose condition failed, among those for its record. Otherwise it is -1. */
    public final int failedOp;
    /**
     * What that operation's field held when the write was decided, before any of the write's operations: a Long for
     * a counter's total or a history's length, or a String for a state. It is null where the cluster may not tell the value.
     */
    public final Object current;
    /** Why it did not apply: the first for programs, the second for people. */
    public final String cause, reason;

    Outcome(Kind kind, WriteId id, String cause, String reason) {
        this(kind, id, cause, reason, "", new JSONObject());
    }

    private Outcome(Kind kind, WriteId id, String cause, String reason, String failedKey, JSONObject body) {
        this.failedKey = failedKey;
        this.failedOp = body.optInt("failedOp", -1);
        this.current = body.optJSONObject("current") == null ? null : resultOf(body.optJSONObject("current"));
        this.kind = kind;
        this.id = id;
        this.cause = cause;
        this.reason = reason;
    }

    /** The answer to a look-up or a cancel lacks the parts' states and the failed key. The write, unless it is null, has those. */
    Outcome(WriteId id, Answer answer, Write write) {
        this(kindOf(answer.outcome), id, answer.cause, answer.reason, failedKeyOf(answer, write), Response.bodyOf(answer));
        JSONObject body = Response.bodyOf(answer);
        for (JSONObject result : Json.objects(body, "results")) {
            results.add(resultOf(result));
        }
        for (JSONObject part : Json.objects(body, "with")) {
            List<Object> its = new ArrayList<>();
            for (JSONObject result : Json.objects(part, "results")) {
                its.add(result.length() > 0 || write == null ? resultOf(result) : write.stateSetBy(parts.size(), its.size()));
            }
            parts.add(its);
        }
    }

    static Outcome from(WriteId id, JSONObject answer, Write write) {
        return new Outcome(id, Response.answerOf(answer), write);
    }

    static Outcome notSent(String reason) {
        return new Outcome(Kind.NOT_APPLIED, null, "NOT_SENT", reason);
    }

    static Outcome unknown(WriteId id, WaybillException why) {
        return new Outcome(Kind.UNKNOWN, id, why.code, why.getMessage());
    }

    /** No node takes such an id, so no copy can have applied. */
    static Outcome impossible(WriteId id) {
        return new Outcome(Kind.INVALID, id, "MALFORMED", "the id's client or key is empty or too long, or its seq is no time");
    }

    /** Only the shard of its own key knows of an id. Another would apply it again, or say that it never applied. */
    static Outcome misplaced(WriteId id) {
        return new Outcome(Kind.INVALID, id, "ID_REUSED", "the id was made for another key");
    }

    private static String failedKeyOf(Answer answer, Write write) {
        if (write == null || write.partKeys.isEmpty() || !answer.cause.equals("CONDITION_FAILED")) {
            return "";
        }
        int part = Response.bodyOf(answer).optInt("failedPart", -1);
        return part >= 0 && part < write.partKeys.size() ? write.partKeys.get(part) : write.key;
    }

    private static Kind kindOf(String name) {
        for (Kind kind : Kind.values()) {
            if (kind.name().equals(name)) {
                return kind;
            }
        }
        return Kind.UNKNOWN;
    }

    static Object resultOf(JSONObject result) {
        for (String only : Json.strings(result).keySet()) {
            return only.equals("state") || only.equals("existed") ? result.opt(only) : (Object) Json.number(result, only);
        }
        return null;
    }

    @Override
    public String toString() {
        return kind + " " + (kind == Kind.APPLIED ? results : cause + ": " + reason);
    }
}

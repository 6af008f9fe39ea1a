package com.parcelwise.waybill;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.parcelwise.waybill.Connection.Reply;
import com.parcelwise.waybill.internal.Answer;
import java.io.IOException;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.json.JSONException;
import org.json.JSONObject;

/** A node's answer. That of a gateway on the way, which may be any JSON at all, counts as none. */
final class Response {
    /** It is 0 for silence. */
    int status;
    JSONObject body = new JSONObject();
    String outcome = "UNKNOWN", cause, reason;
    long now;
    String lineage = "";
    /** Those of the request. A node gives its checksum with INVALID, so it is reckoned only for an answer that may have one. */
    String token = "", sentChecksum = "";
    /** The key's shard, if the node got as far as asking that. */
    Integer shard;
    /** Whether the node hangs up after this. */
    boolean last;
    /** The cluster's window in seconds, or 0 if the node did not say. */
    long window;

    Response(String cause, String reason) {
        this.cause = cause;
        this.reason = reason;
    }

    static Response from(String path, byte[] sent, Reply reply) throws IOException {
        try {
            String text = reply.body.toString("UTF-8");
            JSONObject body = new JSONObject(text);
            Response response = new Response(body.optString("cause"), body.optString("reason"));
            String shard = String.valueOf(reply.headers.get("waybill-shard")), window = String.valueOf(reply.headers.get("waybill-window"));
            long now = body.optString("now").matches("\\d{16}") ? Json.number(body, "now") : 0;
            response.status = reply.status;
            response.body = body;
            response.outcome = body.optString("outcome");
            response.now = now >= Checks.MIN_SEQ && now <= Checks.MAX_SEQ ? now : 0;
            response.shard = shard.matches("\\d{1,9}") ? Integer.valueOf(shard) : null;
            response.window = window.matches("\\d{1,9}") ? Long.parseLong(window) : 0;
            // A gateway hides that the node hangs up, so a node that refuses a connection also says so in a header.
            response.last = reply.last || reply.headers.containsKey("waybill-crowded");
            response.lineage = body.optString("lineage");
            if (text.contains("INVALID")) {
                response.sentChecksum = checksum(sent.length > 0 ? sent : path.substring(path.indexOf('?') + 1).getBytes(UTF_8));
            }
            if (answerOf(body).isGarbled(response.sentChecksum)) {
                throw new IOException("the request was damaged on its way, or refused before a node had read it");
            }
            if (response.isFromNode(path)) {
                return response;
            }
        } catch (JSONException e) {
            // Its text could quote an echo of the token.
        } catch (NumberFormatException | StackOverflowError e) {
            // One clause for all would compile to their common class, which differs between Android's org.json and the JVM's.
        }
        throw new IOException("an answer with the status " + reply.status + " did not come from a node");
    }

    /** Its detail is its results, if it has any. An id that wrong clocks have expired may have its answer all the same. */
    static Answer answerOf(JSONObject json) {
        if (json.optJSONObject("original") != null) {
            return answerOf(json.optJSONObject("original"));
        }
        Answer answer = new Answer(json.optString("outcome"), json.optString("cause"), json.optString("reason"));
        answer.position = Json.number(json, "position");
        answer.keptFrom = Json.number(json, "keptFrom");
        answer.claimsLost = Json.number(json, "claimsLost");
        answer.stuck = json.optBoolean("stuck");
        answer.outOfScope = json.optBoolean("outOfScope");
        answer.checksum = json.optString("checksum");
        answer.withoutParts = answer.outcome.equals("APPLIED") ? Json.list(json, "with").length() == 0 : json.has("failedPart") && !json.has("current");
        answer.detail = json;
        return answer;
    }

    /** Returns what answerOf was given. That is empty for an answer which the machine has made. */
    static JSONObject bodyOf(Answer answer) {
        return answer.detail == null ? new JSONObject() : (JSONObject) answer.detail;
    }

    /** A node that hangs up as well has too many of this token's connections. */
    boolean isCrowded() {
        return cause.equals("OVERLOADED") && last;
    }

    private boolean isFromNode(String path) {
        if (!outcome.isEmpty()) { // A node that is starting has no time, and then settles nothing.
            boolean plain = outcome.equals(outcomeOf(status)) && (now > 0 || status == 401 || status == 403 || status == 503);
            return plain && (!path.matches("/v1/(time|history|record|writes|outcomes|changes).*") || outcome.equals("INVALID") || outcome.equals("UNKNOWN"));
        }
        if (path.equals("/v1/writes") || path.equals("/v1/outcomes")) {
            return status == 200 && now > 0 && body.optJSONArray("answers") != null;
        }
        if (path.equals("/v1/changes")) {
            return status == 200 && now > 0 && body.optJSONArray("changes") != null && !body.optString("cursor").isEmpty();
        }
        if (path.equals("/v1/records")) {
            return status == 200 && body.optJSONArray("records") != null;
        }
        if (path.startsWith("/v1/records?")) {
            return status == 200 && now > 0 && (!body.has("records") || body.optJSONArray("records") != null);
        }
        if (path.startsWith("/v1/record")) {
            boolean hasFields = body.optJSONObject("counters") != null || body.optJSONObject("states") != null || body.optJSONObject("histories") != null;
            return status == 200 && hasFields || status == 404 && now > 0;
        }
        if (path.startsWith("/v1/history") && (path.contains("&max_stale=") || path.contains("&order="))) {
            return (status == 200 || status == 404) && now > 0;
        }
        if (path.startsWith("/v1/history")) { // Every other page is asked for with a cursor, as it might otherwise be {}.
            return status == 200 && body.opt("cursor") instanceof String && !body.optString("cursor").isEmpty();
        }
        return path.startsWith("/v1/time") && status == 200 && now > 0;
    }

    private static String checksum(byte[] request) {
        try {
            return String.format("%064x", new BigInteger(1, MessageDigest.getInstance("SHA-256").digest(request))).substring(0, 16);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    private static String outcomeOf(int status) {
        switch (status) {
            case 200: return "APPLIED";
            case 409: return "NOT_APPLIED";
            case 503: return "UNKNOWN";
            case 410: return "EXPIRED";
            case 400: case 401: case 403: case 413: case 422: return "INVALID";
            default: return null;
        }
    }
}

package com.parcelwise.waybill;

import static com.parcelwise.waybill.Transport.escape;

import com.parcelwise.waybill.internal.Call;
import com.parcelwise.waybill.internal.Reply;
import java.util.List;
import org.json.JSONArray;
import org.json.JSONObject;

/** Makes the machine's calls over HTTP, once each. */
final class Courier {
    private static final String CLAIMS_PREFIX = "\uFDD0outbox/";
    private static final int CLAIMS_PER_PAGE = 100;

    private final Transport transport;

    Courier(Transport transport) {
        this.transport = transport;
    }

    /** The writes are those of the call's items. */
    Response send(Call call, List<Write> writes) {
        String record = CLAIMS_PREFIX + call.stream;
        switch (call.kind) {
            case GREET:
                return transport.once("/v1/time?client=" + escape(call.client), "");
            case READ:
                return transport.once(Client.pathOf(record, "claims") + "&cursor=new&from=" + call.position + "&limit=" + CLAIMS_PER_PAGE, "");
            case CLAIM:
                Write claim = Write.of(record, Op.move("last", call.from, call.to), Op.append("claims", call.event));
                return transport.once("/v1/write", WriteId.body(call.client, call.seq, call.lineage, 0, claim.json));
            case CANCEL:
                return transport.once("/v1/cancel", itemsOf(call, writes));
            case LOOK:
                return transport.once("/v1/outcomes", "{\"ids\":[" + itemsOf(call, writes) + "]}");
            default:
                return transport.once("/v1/writes", "{\"writes\":[" + itemsOf(call, writes) + "]}");
        }
    }

    /** Returns null for silence. */
    static Reply replyOf(Call call, Response response) {
        if (response.status == 0) {
            return null;
        }
        JSONObject body = response.body;
        Reply reply = new Reply();
        reply.now = response.now;
        reply.lineage = response.lineage;
        reply.checksum = response.sentChecksum;
        if (call.kind == Call.Kind.CLAIM || call.kind == Call.Kind.CANCEL) {
            reply.answers.add(Response.answerOf(body));
        } else if (!response.outcome.isEmpty()) {
            reply.refusal = Response.answerOf(body);
        }
        for (JSONObject answer : Json.objects(body, "answers")) {
            reply.answers.add(Response.answerOf(answer));
        }
        for (JSONObject event : Json.objects(body, "events")) {
            reply.events.add(event.optString("event"));
        }
        reply.more = Json.number(body, "next") != 0;
        reply.shards = Json.number(body, "shards");
        reply.window = Json.number(body, "windowMicros");
        reply.writable = body.optBoolean("writable");
        JSONArray stuck = Json.list(body, "stuck");
        for (int i = 0; i < stuck.length(); i++) {
            reply.stuckShards.add(stuck.optLong(i));
        }
        return reply;
    }

    private static String itemsOf(Call call, List<Write> writes) {
        StringBuilder list = new StringBuilder();
        for (int i = 0; i < writes.size(); i++) {
            Call.Item item = call.items.get(i);
            String content = call.kind == Call.Kind.SEND ? writes.get(i).json : Write.keyForFate(writes.get(i).key);
            if (call.kind == Call.Kind.LOOK) {
                content = "{\"trace\":true," + content.substring(1);
            }
            if (item.doubted) {
                content = "{\"doubted\":{\"write\":" + writes.get(i).json + "}," + content.substring(1);
            }
            list.append(i == 0 ? "" : ",").append(WriteId.body(item.client, item.seq, item.lineage, item.after, content));
        }
        return list.toString();
    }
}

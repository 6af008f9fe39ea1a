package com.parcelwise.waybill.internal;

import java.util.ArrayList;
import java.util.List;

/** A call under way. */
final class Flight {
    final Call call;
    long sentAt;
    /** The writes of its items, or of its claim. */
    final List<Pending> writes = new ArrayList<>();
    /** The lane of each item. */
    final List<Lane> lanes = new ArrayList<>();
    long bytes;
    /** That of a claim or a read. */
    Stream stream;
    /** The stream of a cancel that stands in for a farewell. */
    Stream ended;
    /** It is for lanes in trouble. */
    boolean apart;

    Flight(Call.Kind kind) {
        call = new Call(kind);
    }

    Flight(Call.Kind kind, Stream stream) {
        this(kind);
        this.stream = stream;
        call.stream = stream.name;
    }

    void add(Lane lane, Pending write, Call.Item item) {
        call.items.add(item);
        writes.add(write);
        lanes.add(lane);
        bytes += write.size;
    }

    void occupy(boolean busy) {
        for (Lane lane : lanes) {
            lane.busy = busy;
        }
        if (stream != null) {
            stream.busy = busy;
            for (Pending write : writes) {
                write.claimed = busy;
            }
        }
    }

    /** Returns an answer for each item, or one for a call that has none. Each is null if it counts as silence. */
    Answer[] answersIn(Reply reply) {
        Answer[] answers = new Answer[Math.max(call.items.size(), 1)];
        for (int i = 0; reply != null && i < answers.length; i++) {
            Answer answer = reply.refusal == null && reply.answers.size() == answers.length ? reply.answers.get(i) : reply.refusal;
            // A batch that is malformed as a whole does not say which write is.
            boolean blamesAll = reply.refusal != null && answer.is("INVALID") && answers.length > 1 && !reply.refusesToken(answer);
            answers[i] = answer == null || answer.isGarbled(reply.checksum) || blamesAll ? null : answer;
        }
        return answers;
    }
}

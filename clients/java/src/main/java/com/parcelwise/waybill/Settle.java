package com.parcelwise.waybill;

import static com.parcelwise.waybill.Transport.escape;

import com.parcelwise.waybill.Outcome.Kind;
import com.parcelwise.waybill.WaybillException.Unavailable;

/** What each answer about an id means. These throw while its outcome is unknown. */
final class Settle {
    private Settle() {}

    static Outcome send(Transport transport, WriteId id, Write write, Patience patience) throws Unavailable {
        Outcome outcome = post(transport, "/v1/write", id, write.json, write, patience);
        if (outcome.kind != Kind.INVALID || outcome.cause.equals("ID_REUSED")) {
            return outcome;
        }
        // INVALID speaks of one copy, and a node of another version may have taken an earlier one.
        Outcome cancelled = cancel(transport, id, Write.keyForFate(id.key), write, patience);
        return cancelled.kind != Kind.NOT_APPLIED || cancelled.cause.equals("CONDITION_FAILED") ? cancelled : outcome;
    }

    /** The write is null if it is not known. */
    static Outcome cancel(Transport transport, WriteId id, Write write, Patience patience) throws Unavailable {
        return cancel(transport, id, Write.keyAlone(id.key), write, patience);
    }

    private static Outcome cancel(Transport transport, WriteId id, String content, Write write, Patience patience) throws Unavailable {
        Outcome outcome = post(transport, "/v1/cancel", id, content, write, patience);
        if (outcome.kind == Kind.INVALID) { // That says nothing of the write.
            throw new Unavailable(outcome.cause, outcome.reason);
        }
        return outcome;
    }

    static Response lookUp(Transport transport, WriteId id, Patience patience) throws Unavailable {
        String query = "client=" + escape(id.client) + "&seq=" + id.seq + "&key=" + escape(id.key);
        Response found = transport.call("/v1/outcome?" + query + (id.lineage.isEmpty() ? "" : "&lineage=" + escape(id.lineage)), "", patience);
        if (found.outcome.equals("INVALID")) {
            throw new Unavailable(found.cause, found.reason);
        }
        return found;
    }

    private static Outcome post(Transport transport, String path, WriteId id, String content, Write write, Patience patience) throws Unavailable {
        Response answer;
        LookingUp looking = new LookingUp(transport, id, patience);
        try {
            answer = transport.call(path, WriteId.body(id.client, id.seq, id.lineage, 0, content), looking);
        } catch (Unavailable e) {
            if (!looking.tooOld) {
                throw e;
            }
            answer = looking.found;
        }
        if (answer.outcome.equals("EXPIRED") && !answer.body.has("original")) {
            answer = lookUp(transport, id, patience);
        }
        if (answer.outcome.equals("UNKNOWN")) {
            throw new Unavailable(answer.cause, answer.reason);
        }
        return Outcome.from(id, answer.body, write);
    }

    /**
     * After an outage of all nodes, an old id may get RESTORING for minutes, though a look-up knows its outcome.
     * One more copy follows the look-up: if it was the shard that did not serve, only a copy can be told ID_REUSED.
     */
    private static final class LookingUp extends Patience {
        private final Transport transport;
        private final WriteId id;
        private final Patience patience;
        Response found;
        boolean tooOld;

        LookingUp(Transport transport, WriteId id, Patience patience) {
            super(patience.deadline, patience.inLine);
            this.transport = transport;
            this.id = id;
            this.patience = patience;
        }

        @Override
        boolean givesUp(Response last) throws Unavailable {
            if (last.cause.equals("RESTORING")) {
                tooOld = found != null;
                if (tooOld) {
                    return true;
                }
                Response looked = lookUp(transport, id, patience);
                if (!looked.outcome.equals("UNKNOWN")) {
                    found = looked;
                    return false;
                }
            }
            return patience.givesUp(last);
        }
    }
}

package com.parcelwise.waybill.internal;

import java.util.ArrayList;
import java.util.List;

/** One request. The driver sends it once, as the machine does all retries. */
public final class Call {
    public enum Kind {
        /** Asks for the time, and whether the token may write as client. */
        GREET,
        /** These three are about items. A cancel has one. */
        SEND, LOOK, CANCEL,
        /** A write to the stream's record under client, seq and lineage. It moves "last", and appends the event to "claims". */
        CLAIM,
        /** Asks for a page of "claims" in the stream's record, from position on. */
        READ
    }

    /** An id, for the key and the operations of a queued write. */
    public static final class Item {
        public final long number, seq, after;
        public final String client, lineage;
        /** A look-up brings the write. */
        public boolean doubted;

        Item(long number, String client, long seq, String lineage, long after) {
            this.number = number;
            this.client = client;
            this.seq = seq;
            this.lineage = lineage;
            this.after = after;
        }
    }

    public final Kind kind;
    public final List<Item> items = new ArrayList<>();
    public long id, seq, position;
    public String stream = "", client = "", lineage = "", from = "", to = "", event = "";

    Call(Kind kind) {
        this.kind = kind;
    }
}

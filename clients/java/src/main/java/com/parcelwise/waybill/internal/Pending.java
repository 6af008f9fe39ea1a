package com.parcelwise.waybill.internal;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** An unsettled write, with what a restart may forget. */
final class Pending extends Queued {
    static final Comparator<Pending> BY_NUMBER = (a, b) -> Long.compare(a.number, b.number);
    /** A large write counts as many small ones, so that a bound on writes is one on bytes too. */
    private static final int WEIGHT_BYTES = 512;

    /** What is known of its stream's record. */
    final Stream record;
    /** The shard of its key. */
    long home;
    /** The other shards that its parts are in. */
    final List<Long> visits = new ArrayList<>();
    /** Its put is not yet known to be on disk. */
    boolean isNew;
    /** A claim for it is under way. */
    boolean claimed;
    /** The last id that the record is known to have for it. */
    long listedSeq;
    String listedLineage = "";
    /** The record forbids it any further id. */
    boolean givenUp;
    /** The lineage under which its former id is known to have no result. */
    String absentUnder = "";
    /** A node would not take it in a look-up. */
    boolean undoubted;
    /** The look-ups that were passed over, as one more copy may tell the values of its parts. */
    long resends;
    /** These are about its present id. The first is the last word, and the second a refusal of the write, which a cancel must bear out. */
    Answer answer, invalid;
    boolean expired;
    /** That cancel has left a record. */
    boolean cancelled;
    /** The lineage at its answer. A device that is out of touch settles the write later, perhaps under another. */
    String answeredUnder = "";
    /** A look-up has found a cancel, which may be an earlier opening's. One more copy shows whether the write is invalid. */
    boolean resend;

    Pending(Queued write, Stream record) {
        super(write);
        this.record = record;
        stream = record.name;
    }

    /** Whether the record has an id for it that it has not taken. */
    boolean isListed() {
        return listedSeq != 0 && listedSeq != seq;
    }

    /** Whether its id is dead, and hints at no other. The identities of 1.0.0 had other writes too. */
    boolean neverArrived() {
        return answer.because("NEVER_ARRIVED") || answer.because("AFTER_FAILED") || answer.because("SUPERSEDED") && !client.isEmpty();
    }

    /** Whether its answer may be outdated by an id that another copy of the file has claimed. */
    boolean needsRecord() {
        return !answer.isDecision() && !neverArrived();
    }

    /** The seq of its id if its shard has recorded that id, or has passed it. Otherwise 0. */
    long recordedSeq() {
        return answer == null || answer.because("NEVER_ARRIVED") || answer.is("INVALID") && !cancelled ? 0 : seq;
    }

    Call.Item item(long after) {
        return new Call.Item(number, identity(), seq, lineage, after);
    }

    long weight() {
        return 1 + size / WEIGHT_BYTES;
    }

    static long weightOf(List<Pending> writes) {
        long weight = 0;
        for (Pending write : writes) {
            weight += write.weight();
        }
        return weight;
    }
}

package com.parcelwise.waybill.internal;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One shard's unsettled writes, in order. It has at most one call under way, and only its first stream's writes get ids. */
final class Lane {
    static final Comparator<Lane> BY_FIRST_WRITE = (a, b) -> Long.compare(a.first().number, b.first().number);

    final long shard;
    final List<Pending> writes = new ArrayList<>();
    boolean busy, late;
    /** The first two count its calls in a row that settled nothing, with an answer and without. */
    long failures, silences, retryAt;
    /** Its ids may stay unanswered for long, so they do not count against the limit. */
    boolean stuck;
    Answer trouble;
    Lookback.Search search = new Lookback.Search();
    /** The writes that end as EXPIRED once the record says so. */
    final List<Pending> givingUp = new ArrayList<>();

    Lane(long shard) {
        this.shard = shard;
    }

    Pending first() {
        return writes.get(0);
    }

    Pending last() {
        return writes.get(writes.size() - 1);
    }

    /** A view of the writes at the front that have ids. */
    List<Pending> ids() {
        int count = 0;
        while (count < writes.size() && writes.get(count).hasId() && writes.get(count).record == first().record) {
            count++;
        }
        return writes.subList(0, count);
    }

    List<Pending> unanswered() {
        List<Pending> open = new ArrayList<>();
        for (Pending write : ids()) {
            if (write.answer == null) {
                open.add(write);
            }
        }
        return open;
    }

    /** Such lanes are sent apart, so that they hold up no others, and get no more ids. */
    boolean inTrouble() {
        return failures > 0 || silences > 1;
    }

    /** A gateway may refuse only its first write, or lose the answers. So every other try after a silence is a look-up. */
    boolean isTurnToLook() {
        return silences > 0 && silences % 2 == 0;
    }

    /** A short fault does not count. It may be the start of a disaster, which each further id would have to get through. */
    boolean isSlow() {
        return failures > 2;
    }

    void recover() {
        failures = silences = retryAt = 0;
        stuck = false;
        trouble = null;
    }
}

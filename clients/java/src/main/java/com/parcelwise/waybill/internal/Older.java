package com.parcelwise.waybill.internal;

import java.util.Map;

/** Releases 1.0.0 and 1.1.0 made no claims, so only the cluster's data can show whether one has sent a write since the file was saved. */
final class Older {
    /** It drew a new identity at each start. */
    private static final String FIRST_RELEASE = "1.0.0";

    private Older() {
    }

    /** Returns whether the write lacked all that could tell its age. The map has the seq of each key's last id so far. */
    static boolean date(Pending write, long written, Map<String, Long> seqs) {
        if (write.seq != 0) {
            seqs.put(write.key, write.seq);
        }
        if (write.seq != 0 || write.since != 0 || write.floor != 0 && write.release.isEmpty() || written == 0) {
            return false;
        }
        write.since = written;
        if (write.release.equals(FIRST_RELEASE) && seqs.containsKey(write.key)) {
            write.floor = seqs.get(write.key);
        }
        return true;
    }

    /** Has the look-up of such a write ask that. */
    static Call.Item doubted(Machine machine, Pending write, Call.Item item) {
        if (write.release.isEmpty() || !write.lineage.isEmpty() || write.isVoid || write.undoubted || write.size > Sending.MAX_REQUEST / 2) {
            return item;
        }
        boolean anyTag = write.release.equals(FIRST_RELEASE);
        if (write.seq != 0 || write.since == 0) {
            item.since = anyTag ? write.seq : 0;
        } else if (!anyTag) {
            item.since = machine.lookback.queuedAt(write);
        } else if (write.floor != 0) {
            item.since = write.floor + 1;
        } else { // An equal write may have left just before, so this allows for the error of the clocks.
            long at = machine.lookback.queuedAt(write), earliest = machine.contact.earliest();
            item.since = at + 2 * Machine.SECOND + machine.contact.latest() - earliest + Math.max(earliest - at, 0) / 1000;
        }
        item.anyTag = item.since != 0 && anyTag;
        return item;
    }

    /** Whether a node would not take the write in a look-up. A plain one must do then. */
    static boolean refusesDoubt(Call.Item item, Answer answer) {
        return item.since != 0 && (answer.outOfScope || answer.because("MALFORMED") || answer.because("TOO_LARGE"));
    }

    /** It is about to be sent. Its library would have sent it before the later ones of its key, and it must not pass for a sign of those. */
    static void endDoubts(Machine machine, Pending first) {
        if (first.release.isEmpty()) {
            return;
        }
        for (Pending write : machine.lanes.get(machine.shardOf(first.key)).writes) {
            if (!write.release.isEmpty() && write.key.equals(first.key)) {
                write.release = "";
                machine.save(write);
            }
        }
    }
}

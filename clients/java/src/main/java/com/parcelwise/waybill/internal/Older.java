package com.parcelwise.waybill.internal;

/** Releases 1.0.0 and 1.1.0 made no claims, so only the cluster's data can show whether one has sent a write since the file was saved. */
final class Older {
    private Older() {
    }

    /** Has the search for a write of 1.1.0 ask for its event too. Only there is a stream one write's own. */
    static Call.Item doubted(Pending write, Call.Item item) {
        item.doubted = write.release.equals("1.1.0") && write.seq == 0 && write.lineage.isEmpty() && !write.undoubted && write.size <= Sending.MAX_REQUEST / 2;
        return item;
    }

    /** Whether a node would not take the write in a look-up. A plain one must do then. */
    static boolean refusesDoubt(Call.Item item, Answer answer) {
        return item.doubted && (answer.outOfScope || answer.because("MALFORMED") || answer.because("TOO_LARGE"));
    }
}

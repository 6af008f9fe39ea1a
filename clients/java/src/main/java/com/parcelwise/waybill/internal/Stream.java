package com.parcelwise.waybill.internal;

/** What the machine knows of one record of claims. It starts out empty: if that is wrong, the first claim fails. */
final class Stream {
    final String name;
    /** Counts the claims that are known. */
    long claims;
    /** The random value of the latest. A count alone would not do, as a restore repeats it. */
    String last = "";
    /** The first says that the record must be read before it is relied on. */
    boolean stale, busy;
    long claimedAt, failures, retryAt;
    Answer trouble;

    Stream(String name) {
        this.name = name;
    }

    boolean isKnown() {
        return !stale && !busy;
    }
}

package com.parcelwise.waybill;

/** What is kept from one read of a feed to the next. */
final class Feed {
    final String key;
    /** It is -1 until a node has named it. */
    int shard = -1;
    /** When it sent the first poll that was cut short since its last answer, or null. */
    Moment silentSince;

    Feed(String key) {
        this.key = key;
    }
}

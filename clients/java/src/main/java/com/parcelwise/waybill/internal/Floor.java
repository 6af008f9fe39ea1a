package com.parcelwise.waybill.internal;

/** An id of a stream, above which a write is looked for. It has no lineage if the stream has no mark, as no owner would lower it. */
final class Floor {
    static final Floor NONE = new Floor(0, "");

    final long seq;
    final String lineage;

    Floor(long seq, String lineage) {
        this.seq = seq;
        this.lineage = lineage;
    }

    static Floor of(Queued write) {
        return new Floor(write.floor, write.floorLineage);
    }

    Floor raised(Floor to) {
        return to.seq > seq ? to : this;
    }

    void giveTo(Queued write) {
        write.floor = seq;
        write.floorLineage = lineage;
    }
}

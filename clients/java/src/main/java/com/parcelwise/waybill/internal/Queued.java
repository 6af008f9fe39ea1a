package com.parcelwise.waybill.internal;

/** What the machine knows of a queued write. The file keeps all of it. */
public class Queued {
    public long number;
    public String key = "";
    /** About how many bytes it takes in a request. */
    public long size;
    /** Its identity. One that 1.0.0 queued may have none yet. */
    public String stream = "";
    /** Set if 1.0.0 gave it an id under another identity. */
    public String client = "";
    /** That of its latest id, or 0. */
    public long seq;
    /** That id can never apply. */
    public boolean isVoid;
    /** That of its id. Without an id, it is the latest under which the write is known not to have been sent. */
    public String lineage = "";
    /** At or above each record that the file can account for, of this stream in this shard. */
    public long floor;
    /** The seq of its first id that became void under another lineage. A restore can bring that id's write back. */
    public long former;
    /** If it was queued without an id: a time, by the device's wall clock, before which no copy of the file can have sent it. */
    public long since;
    /** If its opening had heard from no node: the latest cluster time that the file knew of. That may have been fast. */
    public long heard;
    /** That of an older library which queued it, and may have sent it since. */
    public String release = "";
    /** If set, it settles the write, and the machine has forgotten it. */
    public Answer result;

    public Queued() {}

    Queued(Queued other) {
        number = other.number;
        key = other.key;
        size = other.size;
        stream = other.stream;
        client = other.client;
        seq = other.seq;
        isVoid = other.isVoid;
        lineage = other.lineage;
        floor = other.floor;
        former = other.former;
        since = other.since;
        heard = other.heard;
        release = other.release;
        result = other.result;
    }

    public boolean hasId() {
        return seq != 0 && !isVoid;
    }

    /** The client of its id. */
    public String identity() {
        return client.isEmpty() ? stream : client;
    }
}

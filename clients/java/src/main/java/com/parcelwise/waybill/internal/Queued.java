package com.parcelwise.waybill.internal;

import java.util.ArrayList;
import java.util.List;

/** What the machine knows of a queued write. The file keeps all of it. */
public class Queued {
    public long number;
    public String key = "";
    /** The keys of its parts. */
    public List<String> with = new ArrayList<>();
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
    /** The last id that the file knows this shard to have recorded for this stream, or 0. Older libraries kept a time here. */
    public long floor;
    /** That of the floor's id. A floor holds only in a history that has its record. */
    public String floorLineage = "";
    /** The seq of its first id that became void under another lineage. A restore can bring that id's write back. */
    public long former;
    /** When it was queued, by the device's wall clock. */
    public long since;
    /** An id that some shard had recorded before the write got its next id. It bounds the age of a write that has a lineage. */
    public long heard;
    /** That of an older library which queued it, and may have sent it since. */
    public String release = "";
    /** If set, it settles the write, and the machine has forgotten it. */
    public Answer result;

    public Queued() {}

    Queued(Queued other) {
        number = other.number;
        key = other.key;
        with = other.with;
        size = other.size;
        stream = other.stream;
        client = other.client;
        seq = other.seq;
        isVoid = other.isVoid;
        lineage = other.lineage;
        floor = other.floor;
        floorLineage = other.floorLineage;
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

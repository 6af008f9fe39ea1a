package com.parcelwise.waybill;

import com.parcelwise.waybill.WaybillException.Unavailable;
import java.util.ArrayList;
import java.util.List;

/** Calls take turns, first come, first served. */
final class Turns {
    private final Monitor monitor;
    /** Guarded by the monitor. */
    private final List<Place> line = new ArrayList<>();

    Turns(Monitor monitor) {
        this.monitor = monitor;
    }

    /** The key is that of a new write, or null for another call. */
    Place join(String key) {
        Place place = new Place(key);
        monitor.change(() -> line.add(place));
        return place;
    }

    final class Place implements AutoCloseable {
        private final String key;
        private volatile boolean dropped;

        private Place(String key) {
            this.key = key;
        }

        void await(long deadline) throws Unavailable {
            if (!monitor.await(() -> dropped || line.get(0) == this, deadline)) {
                throw new Unavailable("TIMED_OUT", "the call ended before its turn, or the client is closed");
            }
            if (dropped) {
                throw new Unavailable("TIMED_OUT", "an earlier write to this key was not sent, and this one would have overtaken it");
            }
        }

        /** Ends the writes to its key that wait behind one that was not sent. */
        void dropLater() {
            monitor.change(() -> {
                if (!dropped) { // Else those that came since are issued again, in order.
                    for (Place later : line.subList(line.indexOf(this), line.size())) {
                        later.dropped |= key.equals(later.key);
                    }
                }
            });
        }

        @Override
        public void close() {
            monitor.change(() -> line.remove(this));
        }
    }
}

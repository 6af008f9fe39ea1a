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

    /** The key is that of a new write, or null for another call. About is that of any call. */
    Place join(String key, String about) {
        Place place = new Place(key, about);
        monitor.change(() -> line.add(place));
        return place;
    }

    /** The calls behind the one that has the turn. */
    List<Place> waiting() {
        synchronized (monitor) {
            return new ArrayList<>(line.subList(1, line.size()));
        }
    }

    final class Place implements AutoCloseable {
        final String about;
        /** Whether its shard was seen to serve. Guarded by the turn. */
        boolean served;
        private final String key;
        private volatile boolean dropped;

        private Place(String key, String about) {
            this.key = key;
            this.about = about;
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
                if (key != null && !dropped) { // Else those that came since are issued again, in order.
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

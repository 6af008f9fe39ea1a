package com.parcelwise.waybill;

import java.util.ArrayList;
import java.util.List;

/**
 * The calls that a program may make in any number take turns at a few connections. The first few in the line have a place.
 * A close ends their attempts, and so each of the others in turn.
 */
final class Line {
    /** It may only fall. */
    volatile int places;
    /** One monitor for all would wake every thread at each answer. */
    private final List<Monitor> calls = new ArrayList<>();

    Line(int places) {
        this.places = places;
    }

    /** Returns whether a place came before the deadline. The call must leave in either case. */
    boolean enter(Monitor call, long deadline) {
        return enter(call, deadline, false);
    }

    /** With ahead, it passes those that wait. */
    boolean enter(Monitor call, long deadline, boolean ahead) {
        synchronized (this) {
            calls.add(ahead ? Math.min(places, calls.size()) : calls.size(), call);
        }
        return call.await(() -> isPlaced(call), deadline);
    }

    /** Returns whether a place was free. Only then must the call leave. */
    synchronized boolean enterIfRoom(Monitor call) {
        return calls.size() < places && calls.add(call);
    }

    void leave(Monitor call) {
        Monitor lastPlaced;
        synchronized (this) {
            int last = places - 1;
            lastPlaced = calls.remove(call) && last < calls.size() ? calls.get(last) : null;
        }
        if (lastPlaced != null) {
            lastPlaced.change(() -> {});
        }
    }

    private synchronized boolean isPlaced(Monitor call) {
        return calls.indexOf(call) < places;
    }
}

package com.parcelwise.waybill;

import java.net.URI;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;

/**
 * One attempt to tell a dark machine from a slow node, and to find another. A machine that runs accepts a connection,
 * however busy its node is. Times are in milliseconds.
 */
final class LightSearch {
    /** An exchange looks for the cause once nothing has moved for so long. */
    static final int LATE = 2000;
    static final int NONE = -1;
    /** The first dial outlasts one lost packet, and later ones are quick. */
    private static final int FIRST_DIAL = 1250, QUICK_DIAL = 500;

    private final List<URI> nodes;
    private final SSLSocketFactory tls;
    private final Monitor monitor;
    private final Monitor.Condition needless;
    private final long deadline;
    private int found = NONE;

    /** The search ends at the deadline, or once it is needless. */
    LightSearch(List<URI> nodes, SSLSocketFactory tls, Monitor monitor, Monitor.Condition needless, long deadline) {
        this.nodes = nodes;
        this.tls = tls;
        this.monitor = monitor;
        this.needless = needless;
        this.deadline = deadline;
    }

    boolean suspects(int here) {
        return !accepts(here, FIRST_DIAL);
    }

    /** Returns an address that accepts a connection while here accepts none. It returns NONE if the fault may be this device's. */
    int find(int here, int inUse, Compass compass) {
        if (inUse == here || measure(inUse) == Compass.UNKNOWN) { // Another thread may have found one already.
            compass.scout(here, this::measure);
        }
        return found == NONE || found == here || accepts(here, QUICK_DIAL) ? NONE : found;
    }

    private double measure(int address) {
        found = accepts(address, QUICK_DIAL) ? address : NONE;
        return found == NONE ? Compass.UNKNOWN : 0;
    }

    /** A dial that nobody waits for counts as accepted, which ends the search. */
    private boolean accepts(int address, int limit) {
        Connection connection = new Connection(nodes.get(address), tls);
        Task<Object> dial = new Task<>(monitor, connection::dial);
        monitor.await(() -> dial.done || needless.holds(), Math.min(Moment.uptime() + limit, deadline));
        boolean accepted = dial.done && dial.failure == null;
        connection.close();
        return accepted || needless.holds() || monitor.stopped() || Moment.uptime() >= deadline;
    }
}

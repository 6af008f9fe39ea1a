package com.parcelwise.waybill;

/** How long a call is retried. */
class Patience {
    static final Patience FEED = new Patience(Monitor.NEVER, true, true);

    /** It also ends an attempt. */
    final long deadline;
    /** Each attempt waits for a place. That is for the calls that a program may make in any number. */
    final boolean inLine;
    /** It reads a feed, and each attempt asks the node to wait for an event if there is a place for that. */
    final boolean feed;

    Patience(long deadline) {
        this(deadline, false);
    }

    Patience(long deadline, boolean inLine) {
        this(deadline, inLine, false);
    }

    private Patience(long deadline, boolean inLine, boolean feed) {
        this.deadline = deadline;
        this.inLine = inLine;
        this.feed = feed;
    }

    /** This is asked between attempts, with the last answer. */
    boolean givesUp(Response last) throws WaybillException.Unavailable {
        return false;
    }
}

package com.parcelwise.waybill;

/** How long a call is retried. */
class Patience {
    /** It also ends an attempt. */
    final long deadline;
    /** Each attempt waits for a place. That is for the calls that a program may make in any number. */
    final boolean inLine;
    /** It reads a feed, and each attempt asks the node to wait for an event if there is a place for that. */
    final Feed feed;

    Patience(long deadline) {
        this(deadline, false);
    }

    Patience(long deadline, boolean inLine) {
        this(deadline, inLine, null);
    }

    Patience(Feed feed) {
        this(Monitor.NEVER, true, feed);
    }

    private Patience(long deadline, boolean inLine, Feed feed) {
        this.deadline = deadline;
        this.inLine = inLine;
        this.feed = feed;
    }

    /** This is asked between attempts, with the last answer. */
    boolean givesUp(Response last) throws WaybillException.Unavailable {
        return false;
    }
}

package com.parcelwise.waybill;

/** How long a call is retried. */
class Patience {
    /** It also ends an attempt. */
    final long deadline;
    /** Each attempt waits for a place. That is for the calls that a program may make in any number. */
    final boolean inLine;

    Patience(long deadline) {
        this(deadline, false);
    }

    Patience(long deadline, boolean inLine) {
        this.deadline = deadline;
        this.inLine = inLine;
    }

    /** This is asked between attempts, with the last answer. */
    boolean givesUp(Response last) throws WaybillException.Unavailable {
        return false;
    }
}

package com.parcelwise.waybill;

/** How long a call is retried. */
class Patience {
    /** It also ends an attempt. */
    final long deadline;

    Patience(long deadline) {
        this.deadline = deadline;
    }

    /** This is asked between attempts, with the last answer. */
    boolean givesUp(Response last) throws WaybillException.Unavailable {
        return false;
    }
}

package com.parcelwise.waybill.internal;

/** A node's answer, with the names that JSON gives to outcomes and causes. */
public final class Answer {
    public String outcome = "", cause = "", reason = "", checksum = "";
    public long position;
    /** A search could have found no id below the first, and the stream's claims from before the second may be lost. */
    public long keptFrom, claimsLost;
    public boolean stuck, outOfScope;
    /** It is APPLIED and has no results of parts, or blames a part and does not tell what its field held. */
    public boolean withoutParts;
    /** The driver's. It comes back in the result. */
    public Object detail;

    public Answer() {}

    public Answer(String outcome, String cause, String reason) {
        this.outcome = outcome;
        this.cause = cause;
        this.reason = reason;
    }

    /** Whether it is about a request that was damaged on its way. A node refuses a token before it reads the request. */
    public boolean isGarbled(String sentChecksum) {
        return is("INVALID") && !checksum.equals(sentChecksum) && !(checksum.isEmpty() && isAboutToken());
    }

    boolean is(String name) {
        return outcome.equals(name);
    }

    boolean because(String name) {
        return cause.equals(name);
    }

    boolean isAboutToken() {
        return because("UNAUTHENTICATED") || because("FORBIDDEN");
    }

    /** Whether it is a write's result, whatever else is known. */
    boolean isDecision() {
        return !is("EXPIRED") && !because("NEVER_ARRIVED") && !because("SUPERSEDED") && !because("AFTER_FAILED");
    }
}

package com.parcelwise.waybill.internal;

/** What a client hears outside the calls of its machine. */
public final class Told {
    private Told() {
    }

    /** Keeps the machine's later ids above a time. */
    public static void time(Machine machine, long now) {
        machine.contact.raiseHigh(now);
    }
}

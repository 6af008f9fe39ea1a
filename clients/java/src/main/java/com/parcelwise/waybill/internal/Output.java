package com.parcelwise.waybill.internal;

import java.util.ArrayList;
import java.util.List;

/** The work of one step. */
public final class Output {
    /** These go into one commit. They are in the order of their numbers, and include the puts. */
    public final List<Queued> saves = new ArrayList<>();
    /** These are made once that has succeeded. Each ends in one {@link Machine#answered}. */
    public final List<Call> calls = new ArrayList<>();
    /** When the next step is due if nothing happens, or 0. */
    public long wakeAt;
    /** Why writes wait, if that is more than being offline. */
    public Answer trouble;
    /** The first of those, or 0 for all. */
    public long troubled;
}

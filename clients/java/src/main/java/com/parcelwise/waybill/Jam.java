package com.parcelwise.waybill;

import com.parcelwise.waybill.Turns.Place;
import com.parcelwise.waybill.WaybillException.Unavailable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A call whose shard has no owner ends early if it holds up one that could go. Were it passed instead, it might apply out of order.
 * Only the call that has the turn uses this.
 */
final class Jam {
    /** A call keeps its turn for so many milliseconds in any case. A failover is over sooner. */
    private static final long STUCK = 3000;
    /** A shard that serves answers a look-up within this and four round trips. One that did not is not asked again for as long. */
    private static final long QUICK = 1000;
    /** For so long after a call has given way, each asks about its shard first, as a node would hold its write for seconds. */
    private static final long WARY = 60_000;
    /** Many shards may be dead then, so a look-up gets less time, and a silent shard is left alone for longer. */
    private static final long WARY_QUICK = 250, WARY_MEMORY = 10_000;

    private final String client;
    private final Transport transport;
    private final Turns turns;
    private final Map<Integer, Long> silentUntil = new HashMap<>();
    private long began, waryUntil = Long.MIN_VALUE;

    Jam(String client, Transport transport, Turns turns) {
        this.client = client;
        this.transport = transport;
        this.turns = turns;
    }

    void enter(Place place, long deadline) throws Unavailable {
        began = Moment.uptime();
        if (began < waryUntil) {
            giveWay(place, deadline);
        }
    }

    void refused(Place place, Response last, long deadline) throws Unavailable {
        if (last.cause.equals("NO_OWNER") && last.shard != null && Moment.uptime() - began > STUCK && !turns.waiting().isEmpty()) {
            giveWay(place, deadline);
        }
    }

    private void giveWay(Place place, long deadline) throws Unavailable {
        if (!serves(place, deadline) && oneCanGo(deadline) && !serves(place, deadline)) { // All shards may have come back meanwhile.
            waryUntil = Moment.uptime() + WARY;
            place.dropLater();
            throw new Unavailable("NO_OWNER", "its shard has no owner, and it held up a call to another");
        }
    }

    private boolean oneCanGo(long deadline) throws Unavailable {
        List<Place> others = turns.waiting();
        boolean found = false;
        for (Place other : others) {
            found |= other.served;
        }
        for (int i = others.size() - 1; !found && i >= 0; i--) {
            found = serves(others.get(i), deadline);
        }
        return found;
    }

    private boolean serves(Place place, long deadline) throws Unavailable {
        long asked = Moment.uptime();
        Integer shard = transport.shardOf(place.about, new Patience(deadline));
        long now = Moment.uptime();
        if (!turns.waiting().isEmpty() && silentUntil.containsKey(shard) && now < silentUntil.get(shard)) {
            return false;
        }
        boolean wary = now < waryUntil;
        try {
            Patience soon = new Patience(Math.min(now + (wary ? WARY_QUICK : QUICK) + 4 * (now - asked), deadline));
            Settle.lookUp(transport, new WriteId(client, transport.clock.now(), place.about), soon);
        } catch (Unavailable e) {
            if (Moment.uptime() >= deadline || transport.monitor.stopped()) {
                throw e;
            }
            silentUntil.put(shard, Moment.uptime() + (wary ? WARY_MEMORY : QUICK));
            return false;
        }
        silentUntil.remove(shard);
        place.served = true;
        return true;
    }
}

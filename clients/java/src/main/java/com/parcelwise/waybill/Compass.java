package com.parcelwise.waybill;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Which address to use: the nearest that serves. clients/conformance/rules/nearest-node.md has the rules. Times are in milliseconds. */
final class Compass {
    static final double UNKNOWN = Double.POSITIVE_INFINITY;
    /** A round trip within a region. Nothing could be enough nearer to be worth a handshake. */
    private static final double NEAR = 3;
    /** Surveys are so far apart at first, and ever further up to the last. All are spread by half either way. */
    private static final double FIRST_WAIT = 1000, LAST_WAIT = 20_000, DISTANCES_LAST = 3_600_000;
    /** Trouble counts for its own address for long, and for a little while for all that are as far away. */
    private static final double TROUBLE_LASTS = 600_000, SHARED_TROUBLE_LASTS = 30_000;
    private static final int MAX_SURVEYED = 12;
    /** A busy moment at either end makes a node seem far. So a distance is in doubt until so many surveys have measured it. */
    private static final int MEASUREMENTS = 3;

    interface Measure {
        /** Returns a round trip, or UNKNOWN for a node that is not ready. */
        double of(int address);
    }

    private static final class Address {
        double distance = UNKNOWN, troubledAt = Double.NEGATIVE_INFINITY, avoidedFor;
        int measured;

        boolean isInDoubt() {
            return measured < MEASUREMENTS;
        }
    }

    private final List<Address> all = new ArrayList<>();
    private double surveyAt = UNKNOWN, forgetAt, wait = FIRST_WAIT;
    /** The address that a survey last chose, and when. If it fails soon after, it is avoided for ever longer. */
    private Address chosen;
    private double chosenAt;

    Compass(int addresses) {
        while (all.size() < addresses) {
            all.add(new Address());
        }
    }

    /** Returns the address to go on to. */
    synchronized int after(int index) {
        Address failed = all.get(index);
        double now = Moment.uptime(), forgotten = now - TROUBLE_LASTS;
        boolean relapsed = failed == chosen && now - chosenAt < SHARED_TROUBLE_LASTS;
        failed.troubledAt = now;
        failed.avoidedFor = relapsed ? Math.min(Math.max(2 * failed.avoidedFor, LAST_WAIT), TROUBLE_LASTS) : 0;
        wait = FIRST_WAIT;
        surveyAt = UNKNOWN;
        List<Address> others = new ArrayList<>(all);
        others.remove(failed);
        return others.isEmpty() ? index : all.indexOf(Collections.min(others, (a, b) -> {
            int order = Double.compare(Math.max(a.troubledAt, forgotten), Math.max(b.troubledAt, forgotten));
            order = order != 0 ? order : Boolean.compare(isSuspect(a, now), isSuspect(b, now));
            return order != 0 || areAlike(a, b) ? order : Double.compare(a.distance, b.distance);
        }));
    }

    /** Returns the next address that is ready, which may be this one. A gateway may pass on no probe, and then any must do. */
    int scout(int here, Measure measure) {
        int first = after(here), there = first;
        for (int left = Math.min(all.size(), MAX_SURVEYED); left > 0; left--) {
            if (measure.of(there) < UNKNOWN) {
                return there;
            }
            there = after(there);
        }
        return first;
    }

    /** Follows a node's answer, and says whether to begin a survey. */
    synchronized boolean isDue() {
        if (surveyAt == UNKNOWN) {
            putOff();
        }
        return all.size() > 1 && Moment.uptime() >= surveyAt;
    }

    /** Returns the address to use. Only one survey runs at a time, and nothing else changes a distance. */
    int survey(int index, Measure measure) {
        Address here = all.get(index), best = here;
        boolean again = false;
        List<Address> nearestFirst = beginSurvey();
        if (here.distance == UNKNOWN || here.distance >= NEAR && here.isInDoubt()) {
            note(here, measure.of(index));
            here.measured++;
            again = here.isInDoubt();
        }
        for (Address other : nearestFirst) {
            if (best.distance < NEAR || other == here || !other.isInDoubt() && other.distance < UNKNOWN && !isNearer(other, best)) {
                continue;
            }
            if (isAvoided(other) || !note(other, measure.of(all.indexOf(other)))) {
                again = true;
                continue;
            }
            other.measured++;
            again |= other.isInDoubt();
            if (isNearer(other, best)) {
                best = other;
            }
        }
        synchronized (this) {
            if (best != here) {
                chosen = best;
                chosenAt = Moment.uptime();
                best.troubledAt = Double.NEGATIVE_INFINITY;
            }
            if (best.distance == UNKNOWN && !here.isInDoubt()) { // A gateway may pass on no probe.
                surveyAt = Moment.uptime() + TROUBLE_LASTS;
            } else if (again && best.distance >= NEAR) {
                putOff();
            }
        }
        return all.indexOf(best);
    }

    /** Follows a survey whose choice came too late to be used. */
    synchronized void lookAgain() {
        surveyAt = UNKNOWN;
    }

    private synchronized List<Address> beginSurvey() {
        if (Moment.uptime() >= forgetAt) {
            for (Address address : all) {
                address.distance = UNKNOWN;
                address.measured = 0;
            }
            forgetAt = Moment.uptime() + spread(DISTANCES_LAST);
        }
        surveyAt = forgetAt;
        List<Address> nearestFirst = new ArrayList<>(all);
        Collections.sort(nearestFirst, (a, b) -> Double.compare(a.distance, b.distance));
        return nearestFirst.subList(0, Math.min(all.size(), MAX_SURVEYED));
    }

    /** Returns whether the node was ready. */
    private synchronized boolean note(Address address, double took) {
        address.distance = Math.min(address.distance, took);
        return took < UNKNOWN;
    }

    private synchronized boolean isAvoided(Address address) {
        return Moment.uptime() < address.troubledAt + address.avoidedFor;
    }

    private boolean isSuspect(Address address, double now) {
        int alike = 0;
        for (Address other : all) {
            alike += now - other.troubledAt < SHARED_TROUBLE_LASTS && address.distance < UNKNOWN && areAlike(address, other) ? 1 : 0;
        }
        return alike > 1;
    }

    private void putOff() {
        surveyAt = Moment.uptime() + spread(wait);
        wait = Math.min(2 * wait, LAST_WAIT);
    }

    private static boolean isNearer(Address one, Address other) {
        return one.distance * 9 / 8 + NEAR < other.distance;
    }

    private static boolean areAlike(Address one, Address other) {
        return !isNearer(one, other) && !isNearer(other, one);
    }

    private static double spread(double wait) {
        return wait * (0.5 + Math.random());
    }
}

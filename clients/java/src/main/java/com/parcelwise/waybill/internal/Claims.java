package com.parcelwise.waybill.internal;

import com.parcelwise.waybill.internal.Call.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gives writes their ids by conditional writes to their streams' records, so that all copies of a file come to the same. */
final class Claims {
    /** This bounds the claims and reads under way. The files of older libraries have a stream for each write. */
    private static final int MAX_RECORD_CALLS = 8;
    /** This stands for the lineage in a claim that gives its writes up. */
    private static final String NO_MORE_IDS = "expired";

    private final Machine machine;
    private final Contact contact;

    Claims(Machine machine) {
        this.machine = machine;
        contact = machine.contact;
    }

    /** Makes the calls for the streams that are owed a farewell, and for those at the lanes' fronts. */
    void claim(List<Lane> lanes, List<Stream> owed) {
        Map<Stream, List<Lane>> lanesOf = new LinkedHashMap<>();
        for (Stream stream : owed) {
            lanesOf.put(stream, new ArrayList<>());
        }
        for (Lane lane : lanes) {
            if (!lanesOf.containsKey(lane.first().record)) {
                lanesOf.put(lane.first().record, new ArrayList<>());
            }
            lanesOf.get(lane.first().record).add(lane);
        }
        int calls = 0;
        for (Flight flight : machine.flights.values()) {
            calls += flight.stream != null ? 1 : 0;
        }
        for (Stream stream : lanesOf.keySet()) {
            if (stream.busy || calls == MAX_RECORD_CALLS || !machine.due(stream.retryAt)) {
                continue;
            }
            List<Pending> givingUp = givingUp(lanesOf.get(stream));
            if (stream.stale) {
                stream.stale = false;
                Flight read = new Flight(Kind.READ, stream);
                read.call.position = Math.max(stream.claims, 1); // The page starts with the last claim that is known, to show that it is still there.
                machine.launch(read);
            } else if (owed.contains(stream)) {
                launchClaim(stream, machine.past.farewell(stream), new ArrayList<>());
            } else if (!givingUp.isEmpty()) {
                claimIds(stream, lanesOf.get(stream), givingUp, NO_MORE_IDS);
            } else {
                claimIds(stream, lanesOf.get(stream), unclaimed(lanesOf.get(stream)), contact.lineage);
            }
            calls += stream.busy ? 1 : 0;
        }
    }

    void claimAnswered(Flight flight, Answer answer) {
        if (answer == null || !answer.is("APPLIED")) {
            fail(flight, answer);
            return;
        }
        learn(flight.stream, flight.call.event);
        if (flight.writes.isEmpty()) {
            machine.past.farewellMade(flight.stream, Claim.parse(flight.call.event));
        }
        long first = flight.call.seq, end = first + flight.writes.size();
        for (Lane lane : machine.lanes.values()) {
            // A lane whose ids have failed meanwhile takes these in their turn.
            if (lane.first().record != flight.stream || lane.ids().isEmpty() || anyIsListed(lane.ids())) {
                continue;
            }
            for (Pending write : lane.writes.subList(lane.ids().size(), lane.writes.size())) {
                if (write.record != flight.stream || write.hasId() || write.listedSeq < first || write.listedSeq >= end) {
                    break;
                }
                machine.settling.takeId(write);
            }
        }
    }

    void readAnswered(Flight flight, Reply reply, Answer refusal) {
        Stream stream = flight.stream;
        if (reply == null || reply.refusal != null) {
            fail(flight, refusal);
        } else if (stream.claims > 0 && (reply.events.isEmpty() || !Claim.parse(reply.events.get(0)).tag.equals(stream.last))) {
            stream.claims = 0; // A recovery or a restore has lost it.
            stream.last = "";
            stream.stale = true;
        } else {
            for (String event : reply.events.subList(stream.claims > 0 ? 1 : 0, reply.events.size())) {
                learn(stream, event);
            }
            stream.stale |= reply.more;
            stream.trouble = null;
        }
    }

    private static List<Pending> givingUp(List<Lane> lanes) {
        List<Pending> writes = new ArrayList<>();
        for (Lane lane : lanes) {
            writes.addAll(lane.givingUp);
        }
        Collections.sort(writes, Pending.BY_NUMBER);
        return writes.subList(0, Math.min(writes.size(), Sending.MAX_ITEMS));
    }

    /** Returns the oldest writes of these lanes that may get ids now, as far as there is room. */
    private List<Pending> unclaimed(List<Lane> lanes) {
        List<Pending> writes = new ArrayList<>();
        long room = machine.limit - machine.used;
        if (room + machine.lateness.spare <= 0 || contact.inLastMoments()) {
            return writes;
        }
        for (Lane lane : lanes) {
            int ids = lane.ids().size();
            if (ids == lane.writes.size() || ids == 0 && lane.busy || !machine.takesIds(lane)) {
                continue;
            }
            long most = Math.max(room + machine.lateness.spareFor(lane), 0);
            for (Pending write : lane.writes.subList(ids, (int) Math.min(ids + most, lane.writes.size()))) {
                if (write.record != lane.first().record || write.hasId() || write.isListed() || write.givenUp || !machine.lookback.isCleared(lane, write)
                        || machine.visitors.wouldCross(write)) {
                    break;
                }
                writes.add(write);
            }
        }
        Collections.sort(writes, Pending.BY_NUMBER);
        List<Pending> fitting = new ArrayList<>();
        for (Pending write : writes) {
            if (room + machine.lateness.spareFor(machine.lanes.get(write.home)) > 0) {
                fitting.add(write);
                room -= write.weight();
            }
        }
        return fitting;
    }

    /** A seq above the ids that the lanes' writes have had. Each may be looked up again, so no other write may get it. */
    private long unusedSeq(List<Lane> lanes) {
        long seq = contact.nextSeq();
        for (Lane lane : lanes) {
            for (int i = 0; i < lane.writes.size() && lane.writes.get(i).seq != 0; i++) {
                seq = contact.aboveId(seq, lane.writes.get(i).seq);
            }
        }
        return seq;
    }

    private void claimIds(Stream stream, List<Lane> lanes, List<Pending> writes, String lineage) {
        if (writes.isEmpty()) {
            return;
        }
        long seq = unusedSeq(lanes);
        for (Pending write : writes) {
            seq = contact.aboveId(seq, write.floor);
        }
        seq++; // A search must not ask for this very id: if its record says LOST, that would pass for no sign.
        contact.high = seq + writes.size() - 1;
        machine.used += Pending.weightOf(writes);
        stream.claimedAt = machine.now;

        Claim claim = new Claim(machine.tags.next(), seq, lineage);
        for (Pending write : writes) {
            claim.numbers.add(write.number);
        }
        launchClaim(stream, claim, writes);
    }

    /** The claim goes under an identity of its own, as it would shut out the stream's writes to the record's shard. */
    private void launchClaim(Stream stream, Claim claim, List<Pending> writes) {
        Flight flight = new Flight(Kind.CLAIM, stream);
        flight.writes.addAll(writes);
        flight.call.client = stream.name.substring(0, stream.name.lastIndexOf('/') + 1) + claim.tag;
        flight.call.seq = claim.seq;
        flight.call.lineage = contact.lineage;
        flight.call.from = stream.last;
        flight.call.to = claim.tag;
        flight.call.event = claim.toString();
        machine.launch(flight);
    }

    /** Takes the stream's next claim. */
    private void learn(Stream stream, String event) {
        Claim claim = Claim.parse(event);
        stream.claims++;
        stream.last = claim.tag;
        stream.failures = stream.retryAt = 0;
        stream.trouble = null;
        if (claim.isFarewell) {
            machine.past.heed(stream, claim.numbers, claim.isContinued ? claim.numbers.get(0) : 0);
            return;
        }
        for (int i = 0; i < claim.numbers.size(); i++) {
            Pending write = machine.pending.get(claim.numbers.get(i));
            if (write == null || write.record != stream) {
                continue;
            }
            if (claim.lineage.equals(NO_MORE_IDS)) {
                write.givenUp = true;
            } else {
                write.listedSeq = claim.seq + i;
                write.listedLineage = claim.lineage;
            }
        }
    }

    /** It pauses only from the second time on, as the first claim of an opening often fails. */
    private void fail(Flight flight, Answer answer) {
        Stream stream = flight.stream;
        if (answer != null && (answer.stuck || answer.because("RESTORING") || answer.is("INVALID") && !answer.because("UNAUTHENTICATED"))) {
            stream.trouble = answer;
        }
        stream.stale = true;
        stream.retryAt = flight.sentAt + machine.pause(stream.failures++, stream.trouble);
        machine.past.noteFence(answer);
        stream.misses = answer != null && answer.stuck ? Past.MAX_MISSES : stream.misses + 1;
    }

    private static boolean anyIsListed(List<Pending> writes) {
        for (Pending write : writes) {
            if (write.isListed()) {
                return true;
            }
        }
        return false;
    }
}

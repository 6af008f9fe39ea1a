package com.parcelwise.waybill.internal;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Farewells. Under each new lineage the file says which writes have ended, so that no older copy sends one behind a later write. */
final class Past {
    /** After so many failed calls, or once its shard is stuck, a farewell is left to the next opening or the next lineage. */
    static final int MAX_MISSES = 8;
    /** This bounds the streams that the file remembers. */
    private static final int MAX_PAST = 16;

    private final Machine machine;
    private final boolean hasFile;
    /** The streams of the writes that have ended, the latest last. */
    private final List<Stream> ended = new ArrayList<>();
    /** The lineage in which the records lack no farewell. */
    private String toldUnder;
    /** The lineage that the misses count for. A new token starts that count anew. */
    String tellingUnder = "";
    /** The last lineage in which a shard was found fenced. Writes then wait for no farewell, and cancels stand in for those. */
    String fencedUnder = "";

    /** Takes what text() has returned, or null if there is no file. */
    Past(Machine machine, String text) {
        this.machine = machine;
        hasFile = text != null;
        String[] words = (hasFile ? text : "").split(",", -1);
        toldUnder = words[0];
        for (int i = 1; i < words.length; i++) {
            String[] halves = words[i].split(":");
            Stream stream = new Stream(machine.streamPrefix + halves[0]);
            stream.through = Long.parseLong(halves[1]);
            ended.add(stream);
        }
    }

    String text() {
        StringBuilder text = new StringBuilder(toldUnder.split("[^A-Za-z0-9_-]", -1)[0]); // A gateway might tell a lineage that would damage the file.
        for (Stream stream : ended) {
            text.append(',').append(stream.name.substring(machine.streamPrefix.length())).append(':').append(stream.through);
        }
        return text.toString();
    }

    Map<String, Stream> byName() {
        Map<String, Stream> streams = new HashMap<>();
        for (Stream stream : ended) {
            streams.put(stream.name, stream);
        }
        return streams;
    }

    /** This is for a write that has ended. */
    void remember(Pending write) {
        Stream stream = write.record;
        if (!hasFile || !stream.name.startsWith(machine.streamPrefix)) {
            return;
        }
        if (ended.isEmpty()) {
            toldUnder = write.answeredUnder.isEmpty() ? machine.contact.lineage : write.answeredUnder;
        }
        stream.through = Math.max(stream.through, write.number);
        if (!ended.contains(stream)) {
            stream.misses = 0;
            ended.add(stream);
            ended.subList(0, Math.max(ended.size() - MAX_PAST, 0)).clear();
        }
    }

    /** Returns the streams whose farewells must come before the next write. */
    List<Stream> owed() {
        String lineage = machine.contact.lineage;
        List<Stream> owed = new ArrayList<>();
        if (toldUnder.equals(lineage)) {
            return owed;
        }
        boolean told = true;
        for (Stream stream : ended) {
            if (!tellingUnder.equals(lineage)) {
                stream.misses = stream.retryAt = stream.toldBelow = 0;
            }
            told &= stream.toldUnder.equals(lineage);
            if (!stream.toldUnder.equals(lineage) && stream.misses < MAX_MISSES) {
                owed.add(stream);
            }
        }
        tellingUnder = lineage;
        toldUnder = told ? lineage : toldUnder;
        return owed;
    }

    /** This is for an answer that has settled nothing. Farewells are tried for as long as any shard is fenced. */
    void noteFence(Answer answer) {
        if (answer != null && answer.because("RESTORING")) {
            fencedUnder = machine.contact.lineage;
            for (Stream stream : ended) {
                stream.misses = 0;
            }
        }
    }

    /** A stream whose farewell is not yet made, and which needs a cancel in the lane's shard. That would be a false sign of its unsent writes there. */
    Stream owedCancel(Lane lane) {
        String lineage = machine.contact.lineage;
        if (toldUnder.equals(lineage)) {
            return null;
        }
        for (Stream stream : ended) {
            boolean overdue = !stream.toldUnder.equals(lineage) && (fencedUnder.equals(lineage) || stream.misses >= MAX_MISSES);
            if (overdue && !lineage.equals(stream.cancelledIn.get(lane.shard)) && stream != machine.own && !hasWriteOf(lane, stream)) {
                return stream;
            }
        }
        return null;
    }

    private static boolean hasWriteOf(Lane lane, Stream stream) {
        for (Pending write : lane.writes) {
            if (write.record == stream) {
                return true;
            }
        }
        return false;
    }

    /** It lists the stream's unsettled writes up to the last that has ended, and then the number after that. */
    Claim farewell(Stream stream) {
        List<Long> numbers = new ArrayList<>();
        if (stream.toldBelow != 0) {
            numbers.add(stream.toldBelow);
        }
        for (Pending write : machine.pending.values()) {
            if (write.record == stream && write.number > stream.toldBelow && write.number < stream.through) {
                numbers.add(write.number);
            }
        }
        Collections.sort(numbers);
        numbers.add(stream.through + 1);
        Claim claim = new Claim(machine.tags.next(), machine.contact.nextSeq(), machine.contact.lineage);
        claim.numbers.addAll(numbers.subList(0, Math.min(numbers.size(), Sending.MAX_ITEMS)));
        claim.isFarewell = true;
        claim.isContinued = stream.toldBelow != 0;
        return claim;
    }

    /** Leaves the stream untold if a long backlog has filled the farewell. */
    void farewellMade(Stream stream, Claim claim) {
        if (claim.numbers.size() < Sending.MAX_ITEMS || claim.numbers.get(Sending.MAX_ITEMS - 1) > stream.through) {
            stream.toldUnder = claim.lineage;
        } else if (claim.lineage.equals(machine.contact.lineage)) {
            stream.toldBelow = claim.numbers.get(Sending.MAX_ITEMS - 1);
            stream.misses = 0;
        }
    }

    /** Gives up the writes that have ended in another copy of the file. One that has an id still gets that id's result. */
    void heed(Stream stream, List<Long> numbers, long above) {
        Set<Long> listed = new HashSet<>(numbers);
        for (Pending write : machine.pending.values()) {
            boolean isCovered = write.number > above && write.number < numbers.get(numbers.size() - 1);
            write.givenUp |= write.record == stream && isCovered && !listed.contains(write.number);
        }
    }
}

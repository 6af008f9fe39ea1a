package com.parcelwise.waybill.internal;

import com.parcelwise.waybill.internal.Call.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Makes the calls for writes that have ids, and for those that must be looked for. */
final class Sending {
    /** A node's limits on a batch. */
    static final int MAX_ITEMS = 1000, MAX_REQUEST = 2 << 20;
    /** Ours, which only a batch's last write may pass. */
    private static final int BATCH_BYTES = 128 << 10;
    /** This bounds the calls under way for sound lanes, and as many again for those in trouble. */
    private static final int MAX_BATCHES = 4;
    /** A batch with so many writes leaves further lanes to the next call, if there can be one. Then one is encoded or decoded while another travels. */
    private static final int BATCH_SHARE = MAX_ITEMS / MAX_BATCHES;

    private final Machine machine;

    Sending(Machine machine) {
        this.machine = machine;
    }

    /** While writes are held, it only looks up and cancels. */
    void send(List<Lane> lanes, boolean held) {
        List<Lane> sound = new ArrayList<>(), late = new ArrayList<>(), troubled = new ArrayList<>();
        for (Lane lane : lanes) {
            if (!lane.busy && machine.due(lane.retryAt)) {
                (lane.inTrouble() ? troubled : lane.late ? late : sound).add(lane);
            }
        }
        Collections.sort(troubled, (a, b) -> Long.compare(a.retryAt, b.retryAt));
        sendLanes(late, false, held);
        sendLanes(sound, false, held);
        sendLanes(troubled, true, held);
    }

    /** Gives the first lane that is left the next call, and has all others join it that need the same. */
    private void sendLanes(List<Lane> lanes, boolean apart, boolean held) {
        long calls = 0, room = machine.limit;
        for (Flight flight : machine.flights.values()) {
            if (!flight.lanes.isEmpty() && flight.apart == apart) {
                calls++;
                room -= flight.call.kind == Kind.SEND && !apart ? Pending.weightOf(flight.writes) : 0;
            }
        }
        if (!apart && !lanes.isEmpty() && lanes.get(0).late) {
            long lateCalls = machine.flights.values().stream().filter(flight -> !flight.apart && flight.lanes.stream().anyMatch(lane -> lane.late)).count();
            calls = Math.max(calls, lateCalls + 1);
        } else if (!apart) {
            room += machine.lateness.spare;
        }
        for (int i = 0; i < lanes.size() && calls < MAX_BATCHES; i++) {
            Kind kind = nextCall(lanes.get(i));
            if (kind == null || kind == Kind.SEND && (held || room <= 0)) {
                continue;
            }
            Flight batch = new Flight(kind);
            batch.apart = apart;
            for (Lane lane : lanes.subList(i, lanes.size())) {
                boolean alone = kind == Kind.CANCEL || kind == Kind.SEND && lane.silences > 1;
                if (nextCall(lane) != kind || alone && !batch.writes.isEmpty()) {
                    continue;
                }
                if (kind == Kind.SEND) {
                    room = addWrites(batch, lane, room);
                } else {
                    addIds(batch, lane);
                }
                if (alone || kind == Kind.SEND && batch.writes.size() >= BATCH_SHARE && calls + 1 < MAX_BATCHES) {
                    break;
                }
            }
            if (!batch.writes.isEmpty()) {
                machine.launch(batch);
                calls++;
            }
        }
    }

    /** Returns the kind of call that the lane needs, or null. */
    private Kind nextCall(Lane lane) {
        if (lane.busy) {
            return null;
        }
        if (!lane.first().hasId() && machine.lookback.needsSearch(lane)) {
            return Kind.LOOK;
        }
        boolean failed = false; // Behind an id that has failed, a write must not be helped to apply.
        for (Pending write : lane.ids()) {
            if (write.answer != null) {
                failed |= !write.answer.isDecision();
            } else if (write.resend) {
                return Kind.SEND;
            } else if (failed && brokenAt(lane) == 0 || write.expired || write.seq + machine.contact.window < machine.contact.latest()) {
                return Kind.LOOK;
            } else if (write.invalid != null || write.size > MAX_REQUEST) {
                return Kind.CANCEL;
            } else if (lane.isTurnToLook()) {
                return Kind.LOOK;
            } else {
                return machine.past.owedCancel(lane) == null ? Kind.SEND : Kind.CANCEL;
            }
        }
        return null;
    }

    /** If an id has failed, returns the seq before the first unanswered one, if that has the record of a refusal. A write behind it is refused at once. */
    private static long brokenAt(Lane lane) {
        boolean failed = false;
        long seq = 0;
        for (Pending write : lane.writes) {
            if (write.answer == null) {
                return failed && seq < write.seq ? seq : 0;
            }
            failed |= !write.answer.isDecision();
            seq = write.client.isEmpty() && (write.answer.because("AFTER_FAILED") || write.answer.because("CANCELLED") || write.cancelled) ? write.seq : 0;
        }
        return 0;
    }

    /** Returns the room that is left. A lane in trouble sends only its first. */
    private long addWrites(Flight batch, Lane lane, long room) {
        long broken = brokenAt(lane);
        long after = broken;
        for (Pending write : lane.ids()) {
            if (write.answer != null && (write.answer.isDecision() || after == broken)) {
                continue;
            }
            int count = batch.writes.size();
            boolean full = room <= 0 || count == MAX_ITEMS || batch.bytes >= BATCH_BYTES || count > 0 && write.size >= BATCH_BYTES;
            if (write.resend && write.answer == null && !full) {
                write.resend = false;
                batch.add(lane, write, write.item(0));
                return room - write.weight();
            }
            boolean failed = write.answer != null || write.invalid != null || write.expired;
            if (full || failed || write.seq <= after || write.size > MAX_REQUEST || batch.apart && after != broken) {
                break;
            }
            batch.add(lane, write, write.item(after));
            room -= write.weight();
            after = write.seq;
        }
        return room;
    }

    /** This is for a look-up or a cancel. Those are small, so more fit. */
    private void addIds(Flight batch, Lane lane) {
        if (!lane.first().release.isEmpty() && batch.bytes >= BATCH_BYTES) { // These bring their writes.
            return;
        }
        long most = Math.min(4 * machine.limit, MAX_ITEMS);
        List<Pending> open = lane.unanswered();
        if (open.isEmpty() && batch.writes.size() < most) {
            batch.add(lane, lane.first(), Older.doubted(lane.first(), machine.lookback.begin(lane)));
        }
        if (batch.call.kind == Kind.CANCEL && open.get(0).invalid == null && open.get(0).size <= MAX_REQUEST) {
            batch.ended = machine.past.owedCancel(lane);
            batch.add(lane, open.get(0), new Call.Item(open.get(0).number, batch.ended.name, machine.contact.nextSeq(), machine.contact.lineage, 0));
            return;
        }
        for (Pending write : open) {
            if (batch.writes.size() == most || write != open.get(0) && (batch.apart || batch.call.kind == Kind.CANCEL)) {
                break;
            }
            batch.add(lane, write, write.item(0));
        }
    }
}

package com.parcelwise.waybill;

import com.parcelwise.waybill.Outcome.Kind;
import com.parcelwise.waybill.WaybillException.Unavailable;
import java.io.IOException;

/** Takes one queued write to its result, by the steps of docs/clients/outbox.md. */
final class Courier {
    /** After so many milliseconds a write counts as stuck: if its shard can't decide it, and if no node answers. */
    private static final int SHARD_PATIENCE = 3000, NETWORK_PATIENCE = 30_000;
    /** A commit that takes longer than this may have outlasted a sleep. */
    private static final int SLOW_DISK = 2000;
    /** So many halvings leave nothing of the reach. */
    private static final int MAX_LOOKS = 40;

    interface Saver {
        void save(Entry entry) throws IOException;
    }

    interface Gate {
        /** The shard is null if the node did not name it. */
        boolean mayGo(Integer shard) throws Unavailable;
    }

    /** A look-up for any record of a write's identity. */
    private static final class Look {
        long since;
        Moment asked;
        Response found;
    }

    private final String name;
    private final Transport transport;
    private final Saver saver;
    /** How far back an earlier sending is looked for, in microseconds. It is halved until the cluster keeps outcomes for so long. */
    private long reach = 8 * 24 * 3600 * 1_000_000L;
    /** The token and the name that were last seen to go together. */
    private String proved = "";

    Courier(String name, Transport transport, Saver saver) {
        this.name = name;
        this.transport = transport;
        this.saver = saver;
    }

    /** A write keeps it from its put on, as its file may be opened under another name. */
    String newIdentity() {
        return name + "/" + Writer.newTag();
    }

    Integer shardOf(String key) throws Unavailable {
        return transport.shardOf(key, patience());
    }

    /** Returns once the result is on disk, or the gate has said no to the write's shard. */
    void deliver(Entry entry, Gate gate) throws IOException {
        while (entry.id != null || stamp(entry, gate)) {
            Outcome outcome;
            try {
                outcome = Settle.send(transport, entry.id, entry.write, patience(), () -> shutOut(entry));
            } catch (Unavailable e) {
                if (!e.code.equals("UNREACHABLE")) {
                    throw e;
                }
                outcome = lookUpOnce(entry.id); // A gateway may refuse this write alone, and for longer than its id's outcome is kept.
                if ((outcome.kind != Kind.APPLIED && outcome.kind != Kind.NOT_APPLIED) || dropId(entry, outcome)) {
                    throw e;
                }
            }
            if (!dropId(entry, outcome)) {
                entry.cancelling = false;
                entry.outcome = outcome;
                saver.save(entry);
                return;
            }
        }
    }

    /** A token for the device's new name can't send what its old one queued. */
    Unavailable explain(Entry entry, Unavailable e) {
        String its = (entry.id != null ? entry.id.client : entry.client).replaceFirst("/[^/]*$", "");
        if (!e.code.equals("FORBIDDEN") || its.equals(name)) {
            return e;
        }
        return new Unavailable(e.code, "write " + entry.number + " was queued under the name \"" + its + "\", and waits for a token of that name: " + e.getMessage());
    }

    /** Does so if the outcome allows a new id. Any other refusal is a decision. */
    private boolean dropId(Entry entry, Outcome outcome) throws IOException {
        if (outcome.kind != Kind.NOT_APPLIED || !outcome.cause.matches("NEVER_ARRIVED|SUPERSEDED")) {
            return false;
        }
        if (entry.client.isEmpty()) { // A write of 1.0.0 has no identity yet, and its backup must come to the same one, under any name.
            entry.client = entry.id.client.replaceFirst("/[^/]*$", "") + "/" + String.format("%016x", entry.id.seq);
        }
        if (entry.id.client.equals(entry.client)) {
            entry.floor = entry.id.seq + (entry.cancelling ? 2 : 1);
        }
        entry.cancelling = false;
        saveId(entry, null);
        return true;
    }

    private Outcome lookUpOnce(WriteId id) {
        Patience oneTry = new Patience(Monitor.NEVER) {
            @Override
            boolean givesUp(Response last) {
                return true;
            }
        };
        try {
            return Outcome.from(id, Settle.lookUp(transport, id, oneTry).body);
        } catch (Unavailable e) {
            return Outcome.unknown(id, e);
        }
    }

    private boolean stamp(Entry entry, Gate gate) throws IOException {
        if (entry.client.isEmpty()) {
            entry.client = newIdentity();
        }
        // The device may sleep at any moment, and an id must not. More is allowed each time, in case the link or the disk is slow.
        for (long allowed = ClusterClock.FRESH_FOR; ; allowed *= 2) {
            Look look = lookBack(entry);
            if (neverSent(look.found)) { // First, as a shard that refuses the write must not pass for one that is back.
                proveToken(entry);
            }
            if (!gate.mayGo(look.found.shard)) {
                return false;
            }
            if (!neverSent(look.found)) { // The file has gone back in time, or is a copy.
                saveId(entry, beforeOwnCancel(named(look.found) != 0 ? pastCancels(entry, named(look.found)) : recall(entry, look.since)));
                return true;
            }
            // An id that is made in a token's last moments may find it ended, and then ages until the next one comes.
            long left = transport.token.lastMomentsLeft(transport.clock.now());
            if (left > 0) {
                transport.monitor.pauseUntil(Moment.uptime() + left);
            } else if (look.asked.age() < allowed) {
                saveId(entry, idAt(entry, transport.clock.seq())); // No copy leaves before its id is on disk.
                if (look.asked.age() < allowed + SLOW_DISK) {
                    return true;
                }
                saveId(entry, null);
            }
        }
    }

    /** An admin may look up any name's ids, so only a cancel shows that the token may write under this one. Its id is long expired, so it changes nothing. */
    private void proveToken(Entry entry) throws Unavailable {
        String token = transport.token.value, its = entry.client.replaceFirst("/[^/]*$", "");
        if (!token.isEmpty() && !proved.equals(token + " " + its)) {
            Settle.cancel(transport, new WriteId(its + "/" + Writer.newTag(), Checks.MIN_SEQ, entry.write.key), patience());
            proved = token + " " + its;
        }
    }

    /** Any answer shows that the token is taken, and that the shard serves. */
    private Look lookBack(Entry entry) throws WaybillException {
        if (transport.clock.age() == Long.MAX_VALUE) {
            transport.refreshClock(patience());
        }
        Look look = new Look();
        boolean lost = false;
        for (long back = reach, looks = 1; ; looks++) {
            WriteId id = idAt(entry, transport.clock.now() - back);
            look.since = id.seq;
            look.asked = new Moment();
            look.found = Settle.lookUp(transport, id, patience());
            if (named(look.found) != 0) {
                return look;
            }
            if (!look.found.outcome.equals("EXPIRED")) {
                reach = lost ? reach : back; // A forced recovery limits only its own shard.
                return look;
            }
            if (looks == MAX_LOOKS) {
                throw new Unavailable("EXPIRED", look.found.reason, look.found.shard);
            }
            // The device may have slept since it asked, so what is halved is the age that the cluster saw.
            back = Math.min(back, Math.max(look.found.now - look.since, 0) / 2);
            lost |= look.found.cause.equals("LOST");
        }
    }

    /** Finds the id under which the write was decided. A look-up of any earlier seq says SUPERSEDED. */
    private WriteId recall(Entry entry, long low) throws Unavailable {
        for (long high = Checks.MAX_SEQ; low < high; ) {
            long middle = (low + high) / 2;
            Response found = Settle.lookUp(transport, idAt(entry, middle), patience());
            if (neverSent(found)) {
                high = middle - 1;
            } else if (found.cause.equals("SUPERSEDED") || found.outcome.equals("EXPIRED")) {
                low = middle + 1;
            } else {
                return idAt(entry, middle);
            }
        }
        return idAt(entry, low);
    }

    private WriteId idAt(Entry entry, long seq) {
        return new WriteId(entry.client, Math.max(seq, Math.max(entry.floor, Checks.MIN_SEQ)), entry.write.key);
    }

    /** A cancel of the next seq leaves the id SUPERSEDED, which can't be mistaken for a person's cancel. */
    private void shutOut(Entry entry) throws IOException {
        entry.cancelling = true;
        saver.save(entry);
        Settle.cancel(transport, new WriteId(entry.id.client, entry.id.seq + 1, entry.id.key), patience());
    }

    /** LOST may name any later record, and not the latest. Only a cancel can have another after it. */
    private WriteId pastCancels(Entry entry, long seq) throws Unavailable {
        while (Settle.lookUp(transport, idAt(entry, seq), patience()).cause.equals("CANCELLED")) {
            Response found = Settle.lookUp(transport, idAt(entry, seq + 1), patience());
            if (found.cause.equals("SUPERSEDED")) {
                return recall(entry, seq + 1);
            }
            if (named(found) == 0 && !found.outcome.equals("APPLIED") && !found.cause.matches("CANCELLED|CONDITION_FAILED")) {
                break;
            }
            seq = Math.max(seq + 1, named(found));
        }
        return idAt(entry, seq);
    }

    /** The latest record may be the cancel that was to shut out an id, and came too late. Then that id has the write's outcome. */
    private WriteId beforeOwnCancel(WriteId latest) throws Unavailable {
        if (!Settle.lookUp(transport, latest, patience()).cause.equals("CANCELLED")) {
            return latest;
        }
        WriteId before = new WriteId(latest.client, latest.seq - 1, latest.key);
        return Settle.lookUp(transport, before, patience()).cause.equals("SUPERSEDED") ? latest : before;
    }

    private void saveId(Entry entry, WriteId id) throws IOException {
        entry.id = id;
        saver.save(entry);
    }

    /** Below a forced recovery's fence nothing is SUPERSEDED, so LOST names the seq of a later record. 0 if it has none. */
    private static long named(Response found) {
        return found.cause.equals("LOST") ? Json.number(found.body, "position") : 0;
    }

    private static boolean neverSent(Response found) {
        return found.cause.equals("NEVER_ARRIVED") || found.cause.equals("STILL_OPEN");
    }

    private static Patience patience() {
        long began = Moment.uptime();
        return new Patience(Monitor.NEVER) {
            @Override
            boolean givesUp(Response last) {
                return Moment.uptime() - began > (last.shard == null ? NETWORK_PATIENCE : SHARD_PATIENCE);
            }
        };
    }
}

package com.parcelwise.waybill.internal;

import com.parcelwise.waybill.internal.Call.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * One opening of an outbox. A driver tells it what has happened, and then asks for a step. It commits the step's saves,
 * and only then makes the step's calls. Only one method may run at a time. Each "now" counts through sleep, and is never set.
 */
public final class Machine {
    static final long MILLISECOND = 1000, SECOND = 1000 * MILLISECOND;
    /** How long a put may wait for an answer that would give it an id, and so spare it a claim. */
    public static final long PUT_WAIT = 250 * MILLISECOND;
    /** This is well under the 4 s after which a node first calls a shard stuck. */
    private static final long LATE_CLAIM = SECOND;
    /** This bounds what a restart must read: after so many claims, new writes get a new stream. */
    private static final int MAX_CLAIMS = 1000;
    /** The limit after a silence. Its 8 KiB take under 2 s at 40 kbit/s. */
    private static final int FIRST_LIMIT = 16;

    public interface Tags {
        /** Returns a new random text of letters and digits. */
        String next();
    }

    final Contact contact = new Contact(this);
    final Lookback lookback = new Lookback(this);
    final Settling settling = new Settling(this);
    final Visitors visitors = new Visitors(this);
    private final Claims claims = new Claims(this);
    final Lateness lateness = new Lateness(this);
    private final Sending sending = new Sending(this);
    private final Answers answers = new Answers(this);

    final Past past;

    final Tags tags;
    final long maxInFlight, firstLimit, epoch;
    /** The tilde makes shards remember a stream's highest id after they have dropped its outcomes. */
    final String streamPrefix;
    private final long jitter;

    long now;
    /** The unsettled writes by number, and the same by shard. No lane is empty after a step. */
    final Map<Long, Pending> pending = new HashMap<>();
    final Map<Long, Lane> lanes = new HashMap<>();
    /** The stream of new writes. */
    Stream own;
    /** The highest id that the file knows a shard to have recorded. Cluster time has all but reached it. */
    long recorded;
    /** The first bounds the weight of unanswered ids, and the second is that weight. */
    long limit, used;
    final Map<Long, Flight> flights = new HashMap<>();
    long lastCall;

    /** The writes that the next step saves, and those of the last. */
    private final Map<Long, Pending> changed = new TreeMap<>();
    private List<Pending> saving = new ArrayList<>();
    private Output out = new Output();

    /**
     * Starts from the unsettled writes, in the order of their numbers. Jitter scales each pause, in thousandths. Epoch is what
     * the device's wall clock read when "now" was 0, and heard is what heard() returned at the file's last commit.
     * The last is what past() returned then, or null if there is no file.
     */
    public Machine(String name, long maxInFlight, long jitter, Tags tags, List<Queued> writes, long epoch, long heard, String pastText) {
        recorded = heard;
        this.epoch = epoch;
        streamPrefix = name + "/~";
        this.maxInFlight = maxInFlight;
        this.jitter = jitter;
        this.tags = tags;
        limit = firstLimit = Math.min(FIRST_LIMIT, maxInFlight);
        own = newStream();
        past = new Past(this, pastText);
        Map<String, Stream> streams = past.byName();
        for (Queued queued : writes) {
            if (!streams.containsKey(queued.stream)) {
                streams.put(queued.stream, queued.stream.isEmpty() ? newStream() : new Stream(queued.stream));
            }
            Pending write = new Pending(queued, streams.get(queued.stream));
            if (queued.stream.isEmpty()) {
                save(write);
            }
            enqueue(write);
        }
    }

    /** The highest id that the file knows a shard to have recorded. The driver saves it with each commit. */
    public long heard() {
        return recorded;
    }

    /** A text with no blank and no "@". The driver saves it with each commit. */
    public String past() {
        return past.text();
    }

    /** Says that calls now carry another token, with these times, or with 0 for none. */
    public void token(long issued, long expires) {
        contact.token(issued, expires);
        past.tellingUnder = "";
        for (Lane lane : lanes.values()) {
            lane.retryAt = lane.first().record.retryAt = 0;
        }
    }

    /** Whether an answer that would give a put its id is on its way. The driver asks again after each event, for up to PUT_WAIT. */
    public boolean shouldWait(long time, String key) {
        now = time;
        Lane lane = lanes.get(shardOf(key));
        if (lane != null && !lane.last().hasId()) {
            // Without this wait, a busy key would need claims for ever once it had needed one.
            return lane.last().claimed && lane.last().record == own && now - own.claimedAt < PUT_WAIT;
        }
        return contact.awaitGreeting();
    }

    /** Queues a write. The next step saves it. */
    public void put(long time, long number, String key, List<String> partKeys, long size) {
        now = time;
        // If the record's shard is dead, only the writes that are queued already need wait for it.
        if (own.claims >= MAX_CLAIMS || own.trouble != null && own.trouble.stuck) {
            own = newStream();
        }
        Pending write = new Pending(new Queued(), own);
        write.number = number;
        write.key = key;
        write.with = partKeys;
        write.size = size;
        write.lineage = contact.lineage;
        long shard = shardOf(key);
        own.floorIn(shard).giveTo(write);
        write.since = epoch + now;
        write.heard = recorded;
        write.isNew = true;
        Lane lane = lanes.get(shard);
        boolean hasRoom = used - lateWeight() < limit + lateness.spareFor(lanes.get(shard));
        boolean mayHaveId = contact.inTouch() && contact.writable && !contact.inLastMoments() && hasRoom && !contact.dead.contains(shard)
                && (lane == null || lane.first().record == own && lane.ids().size() == lane.writes.size() && takesIds(lane));
        enqueue(write);
        if (mayHaveId && !visitors.wouldCross(write)) {
            contact.high = contact.nextSeq();
            write.seq = contact.high;
            used += write.weight();
        }
        save(write);
    }

    /** That of the claims that are late. Their shard may be dead, and a put that they kept from an id would wait for it too. */
    private long lateWeight() {
        long weight = 0;
        for (Flight flight : flights.values()) {
            weight += flight.call.kind == Kind.CLAIM && now - flight.sentAt > LATE_CLAIM ? Pending.weightOf(flight.writes) : 0;
        }
        return weight;
    }

    /** Ends a call, with null for silence. */
    public void answered(long time, long id, Reply reply) {
        now = time;
        Flight flight = land(id);
        if (flight == null) {
            return;
        }
        if (flight.call.kind == Kind.GREET) {
            contact.greetingAnswered(flight, reply);
            return;
        }
        Answer[] got = flight.answersIn(reply);
        if (reply == null && !flight.apart) {
            contact.loseTouch();
        } else if (reply != null) {
            for (Answer answer : got) {
                contact.greeted &= !reply.refusesToken(answer);
            }
            if (reply.refusal == null) {
                contact.heard(flight, reply);
            }
        }
        switch (flight.call.kind) {
            case CLAIM: claims.claimAnswered(flight, got[0]); break;
            case READ: claims.readAnswered(flight, reply, got[0]); break;
            default: answers.itemsAnswered(flight, got);
        }
    }

    /** Returns what there is to do. It follows any number of events, and the time that the last step named. */
    public Output step(long time) {
        now = time;
        out = new Output();
        for (Pending write : saving) {
            write.isNew = false;
        }
        List<Lane> left = contact.inTouch() ? settleLanes() : new ArrayList<>();
        contact.greet();
        if (contact.inTouch()) {
            lateness.note(left);
            List<Stream> owed = past.owed();
            claims.claim(left, owed);
            sending.send(left, !owed.isEmpty() && !past.fencedUnder.equals(contact.lineage));
            lateness.await(left);
        }
        noteTrouble();

        saving = new ArrayList<>(changed.values());
        changed.clear();
        for (Pending write : saving) {
            out.saves.add(new Queued(write));
        }
        return out;
    }

    /** Returns the shards whose writes are known to wait for the shard itself, and not for the network. */
    public Set<Long> slowShards() {
        Set<Long> slow = new HashSet<>();
        if (contact.missed == 0) {
            slow.addAll(contact.dead);
            lanes.values().stream().filter(lane -> lane.stuck || lane.late || lane.isSlow()).forEach(lane -> slow.add(lane.shard));
        }
        return slow;
    }

    /**
     * Says that the last step's commit failed, and that none of its calls was made. It comes before any other event.
     * The step's puts are dropped, and the next step has its other saves again.
     */
    public void unsaved() {
        for (Call call : out.calls) {
            Flight flight = land(call.id);
            if (call.kind == Kind.READ) {
                flight.stream.stale = true;
            }
        }
        for (Pending write : saving) {
            if (!write.isNew) {
                save(write);
                continue;
            }
            forget(write);
            Lane lane = lanes.get(shardOf(write.key));
            lane.writes.remove(write);
            if (lane.writes.isEmpty()) {
                lanes.remove(lane.shard);
            }
            if (write.record == own) { // Its number is given out again, and a copy of the file may have it all the same.
                own = newStream();
            }
        }
        saving = new ArrayList<>();
        out = new Output();
    }

    /** If the time is far behind the ids that were given, new writes start another stream, so that none gets an earlier write's id. */
    void noteStepBack() {
        if (contact.farAhead(contact.high)) {
            own = newStream();
        }
        if (contact.farAhead(recorded)) {
            recorded = 0;
        }
    }

    /** This is for a write that has ended, or whose put has failed. */
    void forget(Pending write) {
        pending.remove(write.number);
        visitors.remove(write);
    }

    /** Has the next step save a write. */
    void save(Pending write) {
        changed.put(write.number, write);
    }

    /** Whether new ids would expire, or be fenced, together with those that the lane has. */
    boolean takesIds(Lane lane) {
        if (lane.inTrouble() || contact.dead.contains(lane.shard)) {
            return false;
        }
        long seq = contact.nextSeq();
        for (Pending write : lane.ids()) {
            if (write.answer != null && write.answer.isDecision()) {
                continue; // The next step ends it. A busy driver has puts before that.
            }
            if (write.answer != null || write.invalid != null || write.expired || write.isListed()
                    || !write.lineage.equals(contact.lineage) || write.seq >= seq || seq - write.seq > contact.grace() / 2) {
                return false;
            }
        }
        return true;
    }

    void launch(Flight flight) {
        flight.call.id = ++lastCall;
        flight.sentAt = now;
        flights.put(lastCall, flight);
        out.calls.add(flight.call);
        flight.occupy(true);
    }

    /** This is for when the number of shards is learnt. Calls for the old lanes are given up. */
    void regroup() {
        for (Flight flight : new ArrayList<>(flights.values())) {
            if (flight.stream == null) {
                land(flight.call.id);
            }
        }
        lanes.clear();
        visitors.clear();
        for (Pending write : new TreeMap<>(pending).values()) {
            enqueue(write);
        }
    }

    /** Whether a time has come. If not, it asks for a step then. */
    boolean due(long at) {
        if (at > now && (out.wakeAt == 0 || at < out.wakeAt)) {
            out.wakeAt = at;
        }
        return at <= now;
    }

    /** The wait after so many failures in a row. It is longer for what only a person can mend. */
    long pause(long failures, Answer why) {
        long longest = why != null && !why.is("UNKNOWN") ? 30 * SECOND : 2 * SECOND;
        return failures == 0 ? 0 : Math.min(250 * MILLISECOND << Math.min(failures - 1, 7), longest) * jitter / 1000;
    }

    /** Returns the call with this id, which is then no longer under way, or null. */
    private Flight land(long id) {
        Flight flight = flights.remove(id);
        if (flight != null) {
            flight.occupy(false);
        }
        if (flight == contact.greeting) {
            contact.greeting = null;
        }
        return flight;
    }

    /** Returns the lanes that still have writes, oldest first. */
    private List<Lane> settleLanes() {
        used = 0;
        long troubled = 0;
        for (Lane lane : oldestFirst()) {
            if (!lane.busy) {
                settling.settle(lane);
            }
            if (lane.writes.isEmpty()) {
                lanes.remove(lane.shard);
            } else if (!lane.first().hasId() && !lookback.needsSearch(lane)) {
                lane.recover(); // No call of its own is left that could show it.
            } else if (!lane.stuck && lane.isSlow()) {
                troubled += Pending.weightOf(lane.unanswered());
            } else if (!lane.stuck) {
                used += Pending.weightOf(lane.unanswered());
            }
        }
        used += Math.min(troubled, (limit + 1) / 2); // Slow shards leave the rest to the others.
        for (Flight flight : flights.values()) {
            used += flight.call.kind == Kind.CLAIM ? Pending.weightOf(flight.writes) : 0;
        }
        return oldestFirst();
    }

    private List<Lane> oldestFirst() {
        List<Lane> sorted = new ArrayList<>(lanes.values());
        Collections.sort(sorted, Lane.BY_FIRST_WRITE);
        return sorted;
    }

    private void noteTrouble() {
        out.trouble = contact.refusal;
        if (out.trouble != null) {
            return;
        }
        for (Lane lane : lanes.values()) {
            Answer trouble = lane.trouble != null ? lane.trouble : lane.first().record.trouble;
            if (trouble != null && (out.trouble == null || lane.first().number < out.troubled)) {
                out.trouble = trouble;
                out.troubled = lane.first().number;
            }
        }
    }

    private void enqueue(Pending write) {
        long shard = shardOf(write.key);
        if (!lanes.containsKey(shard)) {
            lanes.put(shard, new Lane(shard));
        }
        lanes.get(shard).writes.add(write);
        pending.put(write.number, write);
        write.home = shard;
        visitors.add(write);
    }

    long shardOf(String key) {
        return KeyHash.shardOf(key, contact.shards);
    }

    private Stream newStream() {
        return new Stream(streamPrefix + tags.next().substring(1));
    }
}

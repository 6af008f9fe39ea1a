package com.parcelwise.waybill;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.parcelwise.waybill.WaybillException.Refused;
import com.parcelwise.waybill.WaybillException.Unavailable;
import java.io.IOException;
import java.io.UnsupportedEncodingException;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.json.JSONObject;

/** Sends one request until some node answers it, by the rules of clients/conformance/rules/retries.md. Times are in milliseconds. */
final class Transport {
    private static final int FIRST_BACKOFF = 250, MAX_BACKOFF = 1000;
    private static final List<String> TRY_ELSEWHERE = Arrays.asList("NO_OWNER", "NOT_SERVING", "TIMED_OUT", "UNREACHABLE");
    /** A node holds a read of a quiet feed for so long, and a connection with it. One that takes HELD to fail was kept waiting for its shard. */
    private static final int FEED_WAIT = 10_000, HELD = 2000;
    /**
     * So many reads are out at once, and so many once a node has refused a connection. From then on, feeds have so many places
     * to be held in, and as many to poll from. That leaves two of a token's 16 for writes.
     */
    private static final int PLACES = 64, CROWDED_PLACES = 6, FEED_PLACES = 4;
    /**
     * A poll gets BRIEF, or BRIEF_MARGIN times what the last answer took. Feeds for which that was too little
     * take turns at so many of the places for polls, with no such limit. So silent ones always leave the rest to the others.
     */
    private static final int BRIEF = 1000, BRIEF_MARGIN = 4, PATIENT_PLACES = 2;

    final ClusterClock clock = new ClusterClock();
    final Monitor monitor = new Monitor();
    final Token token;
    final Link link;
    private final Line line = new Line(PLACES), holds = new Line(Integer.MAX_VALUE), polls = new Line(FEED_PLACES);
    private final Line patientPolls = new Line(PATIENT_PLACES);
    private volatile long pollTime = BRIEF;
    /** The shards for which a feed was kept waiting in vain. The feeds of each ask one at a time, until one has an answer. */
    private final ConcurrentMap<Integer, Line> stuckShards = new ConcurrentHashMap<>();
    private volatile boolean crowded, cutOff, shardsTold;
    /** Until a node has told their number, all keys count as one shard's. */
    volatile long shards = 1;

    Transport(Config config) {
        link = new Link(config.nodes, config.tls, config.cluster, monitor);
        token = new Token(config.token, config.renewToken);
    }

    /** Returns a node's response that no retry would change. A request with an empty body is a GET. */
    Response call(String path, String body, Patience patience) throws Unavailable {
        byte[] data = body.getBytes(UTF_8);
        int backoff = FIRST_BACKOFF;
        boolean moved = false, renewed = false, refusedBefore = false, stuck = false;
        Response last = new Response("TIMED_OUT", "no time was left, or the client is closed");
        while (Moment.uptime() < patience.deadline && !monitor.stopped()) {
            Monitor place = new Monitor();
            Moment sent;
            long visit;
            String shown;
            Feed feed = patience.feed;
            Line gate = feed != null && crowded ? stuckShards.get(feed.shard) : null;
            // The node would hold a stuck feed anyway, and the polls of others must not wait for that.
            boolean apart = gate != null || stuck && crowded;
            int wait = feed != null && !apart && holds.enterIfRoom(place) ? FEED_WAIT : 0;
            Line its = feed == null ? line : wait > 0 || apart ? holds : polls;
            try {
                if (gate != null && (!gate.enter(place, patience.deadline) || stuckShards.get(feed.shard) != gate)) {
                    continue;
                }
                boolean patient = its == polls && enterPatientPlace(feed, place), brief = its == polls && !patient;
                if (patience.inLine && wait == 0 && !its.enter(place, patience.deadline, patient) || monitor.stopped()) {
                    break;
                }
                if (its == polls && isOnAStuckShard(feed, patience.deadline)) {
                    continue;
                }
                sent = new Moment();
                visit = link.visit;
                shown = token.value;
                long deadline = brief ? Math.min(sent.uptime + pollTime, patience.deadline) : patience.deadline;
                Response got = ask(visit, wait > 0 ? path + "&wait=" + wait + "ms" : path, shown, data, deadline, wait);
                if (brief && got.status == 0 && Moment.uptime() >= deadline) {
                    feed.silentSince = feed.silentSince == null ? sent : feed.silentSince;
                    continue; // That says nothing of the node.
                }
                if (got.status == 0 && last.isCrowded() && Moment.uptime() >= patience.deadline) {
                    break; // An attempt that the deadline has cut short says less than that.
                }
                last = got;
                if (feed != null) { // Before the next feed gets this place.
                    stuck |= learn(feed, last, sent, wait);
                }
            } finally {
                its.leave(place);
                patientPolls.leave(place);
                if (gate != null) {
                    gate.leave(place);
                }
            }
            if (last.cause.equals("UNAUTHENTICATED") && token.renewal != null && !renewed) {
                try {
                    token.renew(shown, monitor, patience.deadline);
                } catch (Unavailable e) {
                    link.leave(visit);
                    throw e;
                }
                renewed = true;
                continue;
            }
            if (last.body.optBoolean("outOfScope")) {
                return last;
            }
            if (last.cause.equals("FORBIDDEN") && last.shard != null) {
                break; // The node has taken the token, and it is for another name.
            }
            if (last.cause.equals("UNAUTHENTICATED") || last.cause.equals("FORBIDDEN")) { // Its time is not taken, as no id should be made.
                link.leave(visit); // This node may be the only one that lacks a new key, or a host's name.
                if (refusedBefore) {
                    break; // That says nothing of earlier copies.
                }
                refusedBefore = true;
                continue;
            }
            clock.hear(last, sent);
            if (!last.outcome.equals("UNKNOWN") || last.cause.equals("STILL_OPEN")) {
                return last;
            }

            renewed = false;
            refusedBefore &= last.shard == null; // A node that names the shard has taken the token.
            noteCrowding(last);
            if (TRY_ELSEWHERE.contains(last.cause) && last.body.optBoolean("stuck")) {
                link.lookAround(visit, shown);
            } else if (TRY_ELSEWHERE.contains(last.cause) || last.isCrowded()) {
                boolean left = link.leave(visit);
                if (!moved && !patience.givesUp(last)) {
                    moved = left;
                    continue;
                }
            }
            // A request that a node kept for long has waited enough.
            monitor.pauseUntil(Math.min(sent.uptime + (long) (backoff * (0.75 + Math.random() / 2)), patience.deadline));
            backoff = Math.min(2 * backoff, MAX_BACKOFF);
            if (patience.givesUp(last)) {
                break;
            }
        }
        throw new Unavailable(last.cause, last.reason);
    }

    /** Sends a request once. If another node might do better, the next request goes to one. */
    Response once(String path, String body) {
        if (monitor.stopped()) {
            return new Response("UNREACHABLE", "the client is closed");
        }
        long visit = link.visit;
        String shown = token.value;
        Response response = ask(visit, path, shown, body.getBytes(UTF_8), Monitor.NEVER, 0);
        response.token = shown;
        noteCrowding(response);
        List<JSONObject> answers = Json.objects(response.body, "answers");
        boolean failed = !answers.isEmpty(), stuck = true;
        for (JSONObject answer : answers) {
            failed &= TRY_ELSEWHERE.contains(answer.optString("cause"));
            stuck &= answer.optBoolean("stuck");
        }
        boolean refused = response.cause.equals("UNAUTHENTICATED") || response.cause.equals("FORBIDDEN") && response.shard == null;
        if (failed && stuck || TRY_ELSEWHERE.contains(response.cause) && response.body.optBoolean("stuck")) {
            link.lookAround(visit, shown);
        } else if (failed || refused || TRY_ELSEWHERE.contains(response.cause) || response.isCrowded()) {
            link.leave(visit);
        } else if (!path.startsWith("/v1/time")) {
            token.noteTaken();
        }
        clock.stayAbove(refused ? 0 : response.now);
        return response;
    }

    /** Null means never written. */
    JSONObject read(String path, Patience patience) throws WaybillException {
        return read(path, "", patience);
    }

    JSONObject read(String path, String body, Patience patience) throws WaybillException {
        Response response = call(path, body, patience);
        if (!response.outcome.isEmpty()) {
            throw new Refused(response.cause, response.reason, Json.number(response.body, "position"));
        }
        return response.status == 200 ? response.body : null;
    }

    /** Returns a page, which is empty if no event has come for a while. */
    JSONObject readFeed(Feed feed, String path) throws WaybillException {
        long began = Moment.uptime();
        JSONObject page = read(path, new Patience(feed));
        if (!page.has("events")) {
            monitor.pauseUntil(began + 750 + (long) (500 * Math.random()));
        }
        return page;
    }

    /** An answer that took long may have outlasted a sleep. So it is asked for again, with more allowed in case the link is slow. */
    void refreshClock(Patience patience) throws WaybillException {
        for (long allowed = ClusterClock.FRESH_FOR / 2; clock.age() >= Math.max(allowed, ClusterClock.FRESH_FOR); allowed *= 2) {
            read("/v1/time", patience);
        }
    }

    long learnShards(long deadline) throws Unavailable {
        if (!shardsTold) {
            call("/v1/time", "", new Patience(deadline));
        }
        return shards;
    }

    void close() {
        monitor.close();
        link.dropIdle();
    }

    private void noteCrowding(Response response) {
        if (response.isCrowded() && !crowded) {
            crowded = true;
            line.places = CROWDED_PLACES;
            holds.places = FEED_PLACES;
            link.endHolds();
        }
    }

    /** A feed waits for one only twice as long as it has been silent. So one that was late once is soon polled again. */
    private boolean enterPatientPlace(Feed feed, Monitor place) {
        long now = Moment.uptime();
        if (feed.silentSince != null && patientPolls.enter(place, now + 2 * (now - feed.silentSince.uptime))) {
            return true;
        }
        patientPolls.leave(place);
        return false;
    }

    private boolean isOnAStuckShard(Feed feed, long deadline) {
        if (!stuckShards.isEmpty() && feed.shard < 0) {
            Integer named = attempt(link.visit, "/v1/time?key=" + escape(feed.key), token.value, new byte[0], deadline, 0).shard;
            feed.shard = named == null ? -1 : named;
        }
        return stuckShards.containsKey(feed.shard);
    }

    /** Notes what an answer says of the feed and its shard. Returns whether the feed is stuck, on a shard that the node did not name. */
    private boolean learn(Feed feed, Response answer, Moment sent, int wait) {
        boolean unknown = answer.outcome.equals("UNKNOWN");
        boolean held = unknown && !answer.cause.equals("UNREACHABLE") && !answer.isCrowded() && Moment.uptime() - sent.uptime > HELD;
        if (!unknown) {
            feed.silentSince = null;
            if (wait == 0) {
                pollTime = Math.max(BRIEF, BRIEF_MARGIN * (Moment.uptime() - sent.uptime));
            }
        }
        if (answer.shard == null) {
            return held;
        }
        feed.shard = answer.shard;
        if (held) {
            stuckShards.putIfAbsent(answer.shard, new Line(1));
        } else if (!unknown) {
            stuckShards.remove(answer.shard);
        }
        return false;
    }

    /** A node that refuses a request by its head hangs up, and a sender may never hear why. So after a large one is cut off, a small one goes first. */
    private Response ask(long visit, String path, String shown, byte[] data, long deadline, int wait) {
        if (data.length <= Connection.PIECE) {
            return attempt(visit, path, shown, data, deadline, wait);
        }
        if (cutOff) {
            Response small = attempt(visit, "/v1/time", shown, new byte[0], deadline, 0);
            if (small.outcome.equals("UNKNOWN") || small.cause.equals("UNAUTHENTICATED")) {
                return small;
            }
        }
        Response response = attempt(visit, path, shown, data, deadline, wait);
        cutOff = response.cause.equals("UNREACHABLE");
        return response;
    }

    private Response attempt(long visit, String path, String shown, byte[] data, long deadline, int wait) {
        try {
            Connection.Reply reply = link.exchange(visit, path, shown, data, deadline, wait);
            Response response = Response.from(path, data, reply);
            link.hear(visit, reply.headers.get("waybill-cluster"), reply.headers.containsKey("waybill-unrelated"),
                    reply.headers.get("waybill-source"), shown);
            if (response.body.optInt("shards") > 0) {
                shards = response.body.optInt("shards");
                shardsTold = true;
            }
            return response;
        } catch (IOException e) {
            return new Response("UNREACHABLE", e.toString());
        }
    }

    static String escape(String text) {
        try {
            return URLEncoder.encode(Checks.text(text), "UTF-8");
        } catch (UnsupportedEncodingException e) {
            throw new AssertionError(e);
        }
    }
}

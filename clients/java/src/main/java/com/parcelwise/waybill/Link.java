package com.parcelwise.waybill;

import com.parcelwise.waybill.Connection.Reply;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/** The connections to the node that is in use, and one exchange on them. Times are in milliseconds. */
final class Link {
    /** A node answers within this, also in a failover. Each byte that moves starts it again. */
    private static final int SILENCE = 10_000;
    /** Buffers on the way hide a request's progress. So once a large one has timed out, the next get the time to go at this many bytes a millisecond. */
    private static final int SLOWEST = 2;
    /** Once an answer was another request's, no connection is used twice for so long. */
    private static final int WARY = 60_000;
    /** Enough for four batches and a claim. */
    private static final int MAX_IDLE_CONNECTIONS = 5;
    /** A distance is the least of so many round trips, which may take so long in all. */
    private static final int PROBES = 4, PROBE_TIME = 5000;

    /** It rises whenever the connections are dropped. Modulo their number, it is the address in use. */
    volatile long visit;
    private final Compass compass;
    private boolean surveying;
    /** The last visit that a broken connection ended, and when. */
    private long broke = -1, brokeAt = Long.MIN_VALUE;
    private final List<URI> nodes = new ArrayList<>();
    private final SSLSocketFactory tls;
    private final Monitor monitor;
    private final Deque<Connection> idle = new ArrayDeque<>();
    /** The connections whose requests a node may hold. */
    private final Collection<Connection> holds = new ConcurrentLinkedQueue<>();
    private volatile boolean slow;
    private final AtomicLongArray answeredAt;
    private volatile long waryUntil = Long.MIN_VALUE;
    /** The cluster that requests are meant for, and the one that each address has named since that last answered. */
    private volatile String cluster = "";
    private final String[] named;
    /** For each address, its first visit at which most had named another. */
    private final Map<Integer, Long> outvotedAt = new HashMap<>();
    /** The lineage that the client was last served under. Machines that a recovery gave up refuse a request that names it. */
    private final AtomicReference<String> lineage = new AtomicReference<>("");
    /** It is dropped once the client knows its cluster. */
    private volatile Canvass canvass;
    /** The cluster that the program has named, and the first that the client has left for a restored one. */
    private final String wanted;
    private String first = "";
    /** What was last told in Waybill-Source. */
    private String source = "";
    private boolean hasOutbox;
    /** The client was told its cluster or remembers it, and that has not answered yet. */
    private boolean isUnheard;

    Link(List<String> urls, SSLSocketFactory tls, String wanted, Monitor monitor) {
        int secured = 0;
        for (String url : urls) {
            if (url.matches("https?://.+") && URI.create(url).getRawAuthority() != null) {
                nodes.add(URI.create(url));
                secured += url.startsWith("https") ? 1 : 0;
            }
        }
        if (nodes.isEmpty() || nodes.size() < urls.size()) {
            throw new IllegalArgumentException("nodes must be URLs, such as https://10.0.0.1:7400");
        }
        for (URI node : nodes) {
            if (!node.getRawPath().matches("/*") || node.getRawQuery() != null || node.getRawAuthority().contains("@")) {
                throw new IllegalArgumentException("a node's URL has only a host and a port: a path, a query or a user would not be sent");
            }
        }
        if ((tls != null || secured > 0) && secured < nodes.size()) {
            throw new IllegalArgumentException("with TLS, every node's URL must begin with https://");
        }
        Collections.shuffle(nodes);
        this.tls = tls == null && secured > 0 ? HttpsURLConnection.getDefaultSSLSocketFactory() : tls;
        this.monitor = monitor;
        named = new String[nodes.size()];
        compass = new Compass(nodes.size());
        answeredAt = new AtomicLongArray(nodes.size());
        for (int address = 0; address < nodes.size(); address++) {
            answeredAt.set(address, -Monitor.NEVER);
        }
        canvass = this.tls == null && nodes.size() > 1 ? new Canvass(nodes, monitor) : null;
        this.wanted = wanted;
        keepTo(wanted);
    }

    /** Keeps to the cluster that an outbox's file remembers, unless the program has named another, or an earlier outbox knows a later one. */
    synchronized void recall(String remembered) {
        List<String> ids = Clusters.idsOf(remembered);
        if (!remembered.isEmpty() && (wanted.isEmpty() || Clusters.idsOf(remembered.split("/")[0]).contains(wanted))) {
            if (!hasOutbox || cluster.isEmpty() || ids.contains(cluster)) {
                keepTo(remembered);
            } else if (Collections.disjoint(ids, Clusters.idsOf(toRemember()))) {
                throw new IllegalArgumentException(
                        "this outbox is for cluster " + remembered + ", and another on its client for " + cluster + ": give each its own client");
            }
        }
        hasOutbox = true;
    }

    private void keepTo(String text) {
        String[] halves = (text + "/").split("/", -1);
        List<String> ids = Clusters.idsOf(halves[0]);
        source = halves[1].isEmpty() ? source : halves[1];
        if (!cluster.equals(ids.get(ids.size() - 1))) {
            first = ids.get(0);
            source = halves[1];
            lineage.set(Clusters.lineageOf(first));
            cluster = ids.get(ids.size() - 1);
            canvass = null;
            isUnheard = true;
        } else if (ids.size() > 1 || first.isEmpty()) {
            first = ids.get(0);
        }
    }

    synchronized String toRemember() {
        return Clusters.textOf(first, cluster, source);
    }

    /** Sends a request, which the node may hold for {@code wait}, and reads its answer. */
    Reply exchange(long visit, String path, String token, byte[] data, long deadline, int wait) throws IOException {
        Canvass pending = canvass;
        if (pending != null) {
            adopt(cluster.isEmpty() ? pending.cluster(nodes.get(addressOf(visit)), token, deadline) : cluster);
        }
        String namedLineage = lineage.get();
        String names = Connection.header("Waybill-Cluster", cluster) + Connection.header("Waybill-Lineage", namedLineage)
                + Connection.header("Waybill-Known", toRemember());
        long began = Moment.uptime(), patience = SILENCE + wait + (slow ? data.length / SLOWEST : 0);
        boolean large = data.length > Connection.PIECE, reusable = false;
        String tag = Writer.newTag();
        AtomicLong limit = new AtomicLong(began + SILENCE), movedAt = new AtomicLong(began);
        Connection old = take(visit), connection = old != null ? old : new Connection(nodes.get(addressOf(visit)), tls);
        if (wait > 0) {
            holds.add(connection);
        }
        try {
            Task<Reply> task = new Task<>(monitor, () -> {
                connection.send(path, token, names, tag, data, () -> limit.set(noteMove(movedAt) + patience));
                return connection.receive(() -> limit.set(noteMove(movedAt) + SILENCE));
            });
            long seen;
            do {
                seen = movedAt.get();
            } while (!monitor.await(() -> task.done, Math.min(seen + wait + LightSearch.LATE, deadline)) && movedAt.get() != seen);
            long stalledAt = seen;
            // The search goes on if the exchange's own dial fails meanwhile.
            Monitor.Condition moved = () -> task.done && task.failure == null || movedAt.get() != stalledAt;
            if (!task.done && leavesTheDark(visit, moved, Math.min(limit.get(), deadline))) {
                throw new SocketTimeoutException("the node's machine does not answer");
            }
            while (!monitor.await(() -> task.done, Math.min(limit.get(), deadline))) {
                if (monitor.stopped() || Moment.uptime() >= Math.min(limit.get(), deadline)) {
                    slow |= large;
                    throw new SocketTimeoutException("the node did not answer in time");
                }
            }
            if (task.failure != null) {
                if (old != null) {
                    noteBreak(visit);
                }
                throw task.failure instanceof IOException ? (IOException) task.failure : new IOException(task.failure);
            }
            answeredAt.set(addressOf(visit), Moment.uptime());
            if (large) {
                slow = Moment.uptime() - began > SILENCE / 2;
            }
            String echo = task.result.headers.get("waybill-request");
            if (echo != null && !echo.equals(tag)) {
                waryUntil = Moment.uptime() + WARY;
                throw new IOException("the answer was that of another request");
            }
            String told = task.result.name("waybill-lineage");
            if (!told.isEmpty() && !told.equals(namedLineage)) {
                // A late answer to a request that named an earlier lineage must not take the client back.
                lineage.compareAndSet(namedLineage, told);
            }
            reusable = echo != null && !task.result.last && Moment.uptime() > waryUntil;
            return task.result;
        } finally {
            holds.remove(connection);
            giveBack(visit, connection, reusable);
        }
    }

    /** Another cluster becomes ours, as after a restore, only if it has most addresses and a round of all finds ours at none. An unrelated one never does. */
    synchronized void hear(long visit, String told, boolean unrelated, String toldSource, String token) {
        if (!surveying && compass.isDue()) {
            long from = this.visit;
            Task.THREADS.execute(() -> survey(from, token));
            surveying = true;
        }
        if (told != null && told.matches("[!-~]+")) {
            named[addressOf(visit)] = told;
            int votes = Collections.frequency(Arrays.asList(named), told);
            // A restore may have fewer nodes, so dead addresses have no say at a client's start. The way back needs them.
            int voters = named.length - (isUnheard && !told.equals(first) ? Collections.frequency(Arrays.asList(named), null) : 0);
            // Any address may close the round, as the one that began it may have died.
            Long before = outvotedAt.get(addressOf(visit));
            boolean outvoted = 2 * votes > voters;
            boolean wentRound = outvoted && before != null && visit > before;
            if (outvoted && before == null) {
                outvotedAt.put(addressOf(visit), visit);
            }
            if (cluster.isEmpty() || cluster.equals(told) || !unrelated && (votes == named.length || wentRound)) {
                first = first.isEmpty() ? cluster : first;
                cluster = told;
                isUnheard = false;
                Arrays.fill(named, null);
                outvotedAt.clear();
                if (toldSource != null && !toldSource.isEmpty()) {
                    source = toldSource;
                }
            }
        }
    }

    /** Goes on to another address, or returns false if only an old connection has broken. */
    synchronized boolean leave(long visit) {
        if (visit == this.visit) { // Else another thread has left it already.
            move(visit == broke ? addressOf(visit) : compass.after(addressOf(visit)));
        }
        return visit != broke;
    }

    /** Leaves a node that fails only some shards, once another has answered. A silent one would hold up all calls. */
    synchronized void lookAround(long from, String token) {
        if (!surveying && from == visit) {
            Task.THREADS.execute(() -> scout(from, token));
            surveying = true;
        }
    }

    /** Breaks off the reads that wait for events, and so frees their connections. */
    void endHolds() {
        for (Connection connection : holds) {
            connection.close();
        }
    }

    synchronized void dropIdle() {
        while (!idle.isEmpty()) {
            idle.pop().close();
        }
    }

    private synchronized void adopt(String found) {
        cluster = cluster.isEmpty() ? found : cluster;
        canvass = cluster.isEmpty() ? canvass : null;
    }

    private static long noteMove(AtomicLong movedAt) {
        movedAt.set(Moment.uptime());
        return movedAt.get();
    }

    private int addressOf(long visit) {
        return (int) (visit % nodes.size());
    }

    /** The connections go in any case, as behind a balancer only a new one leads elsewhere. */
    private synchronized void move(int address) {
        visit += nodes.size() - addressOf(visit) + address;
        dropIdle();
    }

    private synchronized void noteBreak(long visit) {
        if (Moment.uptime() > brokeAt + SILENCE) {
            broke = visit;
            brokeAt = Moment.uptime();
        }
    }

    /** Returns whether a visit's machine accepts no connection although another does. If so, the link has left it. */
    private boolean leavesTheDark(long from, Monitor.Condition needless, long deadline) {
        int here = addressOf(from);
        LightSearch search = new LightSearch(nodes, tls, monitor, needless, deadline);
        if (nodes.size() == 1 || Moment.uptime() - answeredAt.get(here) < LightSearch.LATE || !search.suspects(here)) {
            return false;
        }
        int there = search.find(here, addressOf(visit), compass);
        synchronized (this) {
            if (there != LightSearch.NONE && there != addressOf(visit)) {
                move(there);
            }
        }
        return there != LightSearch.NONE;
    }

    private void survey(long from, String token) {
        int best = compass.survey(addressOf(from), address -> measure(address, token));
        synchronized (this) {
            surveying = false;
            if (from != visit) {
                compass.lookAgain();
            } else if (best != addressOf(from)) {
                move(best);
            }
        }
    }

    private void scout(long from, String token) {
        int best = compass.scout(addressOf(from), address -> measure(address, token));
        synchronized (this) {
            surveying = false;
            if (from == visit) {
                move(best);
            }
        }
    }

    private double measure(int address, String token) {
        if (monitor.stopped()) {
            return Compass.UNKNOWN;
        }
        Connection connection = new Connection(nodes.get(address), tls);
        Task<Double> task = new Task<>(monitor, () -> {
            double least = Compass.UNKNOWN;
            for (int i = 0; i < PROBES; i++) {
                long began = System.nanoTime();
                connection.send("/readyz?traffic", token, "", Writer.newTag(), new byte[0], () -> { });
                Reply reply = connection.receive(() -> { });
                least = reply.status == 200 ? Math.min(least, (System.nanoTime() - began) / 1e6) : Compass.UNKNOWN;
                if (reply.status != 200 || reply.last) {
                    break;
                }
            }
            return least;
        });
        boolean done = monitor.await(() -> task.done, Moment.uptime() + PROBE_TIME);
        connection.close();
        return done && task.result != null ? task.result : Compass.UNKNOWN;
    }

    private synchronized Connection take(long visit) {
        return visit == this.visit && !idle.isEmpty() ? idle.pop() : null;
    }

    private synchronized void giveBack(long visit, Connection connection, boolean reusable) {
        if (reusable && visit == this.visit && idle.size() < MAX_IDLE_CONNECTIONS && !monitor.stopped()) {
            idle.push(connection);
        } else {
            connection.close();
        }
    }
}

package com.parcelwise.waybill;

import com.parcelwise.waybill.Connection.Reply;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * How a new client without TLS learns which cluster is its own. Any of its addresses may have been given to another.
 * It takes a cluster that lists all the addresses as its nodes', or else one that no other address contradicts.
 */
final class Canvass {
    /** So many addresses are compared at a time. */
    private static final int CANVASSED = 5;
    /** The first answer may take so many milliseconds, and the others may come so much later. */
    private static final int SILENCE = 10_000, PATIENCE = 1000;

    /** Each round asks the first of these and moves them to the end, since all of them may be down. */
    private final List<URI> waiting;
    private final int count;
    private final Monitor monitor;
    private Task<List<Reply>> round;
    private boolean disputed;

    Canvass(List<URI> nodes, Monitor monitor) {
        waiting = new ArrayList<>(nodes);
        count = Math.min(nodes.size(), CANVASSED);
        this.monitor = monitor;
    }

    /** Returns "" if a gateway hides the name. A round outlives its caller's deadline, and all callers share it. */
    String cluster(String token, long deadline) throws IOException {
        Task<List<Reply>> asking = join(token);
        if (!monitor.await(() -> asking.done, deadline)) {
            throw new SocketTimeoutException("the addresses have yet to say which cluster they lead to");
        }
        return judge(asking);
    }

    private synchronized Task<List<Reply>> join(String token) {
        if (round == null) {
            List<URI> nodes = new ArrayList<>(waiting.subList(0, count));
            Collections.rotate(waiting, -count);
            round = new Task<>(monitor, () -> askAll(nodes, token));
        }
        return round;
    }

    private List<Reply> askAll(List<URI> nodes, String token) {
        StringBuilder addresses = new StringBuilder();
        for (URI node : nodes) {
            addresses.append(addresses.length() == 0 ? "" : ",").append(node.getRawAuthority());
        }
        String header = Connection.header("Waybill-Addresses", addresses.toString());
        long began = Moment.uptime();
        List<Connection> connections = new ArrayList<>();
        List<Task<Reply>> tasks = new ArrayList<>();
        for (URI node : nodes) {
            Connection connection = new Connection(node, null);
            connections.add(connection);
            tasks.add(new Task<>(monitor, () -> {
                connection.send("/v1/time", token, header, Writer.newTag(), new byte[0], () -> { });
                return connection.receive(() -> { });
            }));
        }
        monitor.await(() -> isComplete(tasks) || !replies(tasks).isEmpty(), began + SILENCE);
        if (!replies(tasks).isEmpty()) {
            monitor.await(() -> isComplete(tasks), 2 * Moment.uptime() - began + PATIENCE);
        }
        for (Connection connection : connections) {
            connection.close();
        }
        return replies(tasks);
    }

    private static List<Reply> replies(List<Task<Reply>> tasks) {
        List<Reply> replies = new ArrayList<>();
        for (Task<Reply> task : tasks) {
            if (task.done && task.result != null) {
                replies.add(task.result);
            }
        }
        return replies;
    }

    private static boolean isComplete(List<Task<Reply>> tasks) {
        boolean allDone = true;
        for (Task<Reply> task : tasks) {
            allDone &= task.done;
        }
        return allDone || !listedIn(replies(tasks)).isEmpty();
    }

    /** Returns the cluster that lists all the addresses, or "". */
    private static String listedIn(List<Reply> replies) {
        for (Reply reply : replies) {
            if (reply.headers.containsKey("waybill-listed")) {
                return reply.name("waybill-cluster");
            }
        }
        return "";
    }

    private synchronized String judge(Task<List<Reply>> asked) throws IOException {
        if (round == asked) {
            round = null;
        }
        if (asked.failure != null) {
            throw new IOException(asked.failure);
        }
        if (!listedIn(asked.result).isEmpty()) {
            return listedIn(asked.result);
        }
        List<String> names = new ArrayList<>();
        boolean answered = false;
        for (Reply reply : asked.result) {
            names.add(reply.name("waybill-cluster"));
            answered |= reply.status < 500;
        }
        names.removeAll(Collections.singleton(""));
        boolean opposed = !names.isEmpty() && Collections.frequency(names, names.get(0)) < names.size();
        disputed |= opposed;
        // Once two clusters have answered, the silence of one of them is not enough.
        if (opposed || disputed && 2 * names.size() <= count) {
            throw new IOException("the addresses lead to more than one cluster");
        }
        if (names.isEmpty() && !answered) {
            throw new IOException("no address leads to a node that serves");
        }
        return names.isEmpty() ? "" : names.get(0);
    }
}

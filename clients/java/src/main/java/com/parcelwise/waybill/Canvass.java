package com.parcelwise.waybill;

import com.parcelwise.waybill.Connection.Reply;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How a new client without TLS learns which cluster is its own. Any of its addresses may have been given to another.
 * It takes a cluster that lists all the addresses as its nodes', or else one that no other address contradicts.
 */
final class Canvass {
    /** So many addresses are compared at a time. */
    private static final int CANVASSED = 5;
    /** The first answer may take so many milliseconds, and the others may come so much later. */
    private static final int SILENCE = 10_000, PATIENCE = 1000;
    /** It stands for the hidden name of a node that has refused the one that was meant. */
    private static final String ANOTHER = "another cluster";

    /** Each round asks the first of these and moves them to the end, since all of them may be down. */
    private final List<URI> waiting;
    private final int count;
    private final Monitor monitor;
    private Task<List<Answer>> round;
    private boolean disputed;
    /** The cluster that the next round names to the same addresses, since some of them have hidden their own. */
    private String toName = "";
    /** The addresses whose gateways hide the name. Any other must be compared before it is used. */
    private final Set<URI> nameless = Collections.synchronizedSet(new HashSet<>());

    /** That of a node. Anything else, such as a network's login page, is silence. */
    private static final class Answer {
        final URI address;
        /** It is empty if a gateway hides the name. */
        final String cluster;
        final boolean listed;

        Answer(URI address, Reply reply, String meant) throws IOException {
            this.address = address;
            String named = reply.name("waybill-cluster");
            cluster = named.isEmpty() ? hiddenName(Response.from("/v1/time", new byte[0], reply), meant) : named;
            listed = reply.headers.containsKey("waybill-listed");
        }

        private static String hiddenName(Response response, String meant) throws IOException {
            if (!meant.isEmpty() && response.cause.equals("NOT_SERVING")) {
                return ANOTHER;
            }
            if (response.status >= 500) {
                throw new IOException("the node does not serve");
            }
            return meant;
        }
    }

    Canvass(List<URI> nodes, Monitor monitor) {
        waiting = new ArrayList<>(nodes);
        count = Math.min(nodes.size(), CANVASSED);
        this.monitor = monitor;
    }

    /** Returns "" if a gateway at the address hides the name. A round outlives its caller's deadline, and all callers share it. */
    String cluster(URI address, String token, long deadline) throws IOException {
        if (nameless.contains(address)) {
            return "";
        }
        Task<List<Answer>> asking = join(token);
        if (!monitor.await(() -> asking.done, deadline)) {
            throw new SocketTimeoutException("the addresses have yet to say which cluster they lead to");
        }
        return judge(address, asking);
    }

    private synchronized Task<List<Answer>> join(String token) {
        if (round == null) {
            String meant = toName;
            toName = "";
            Collections.rotate(waiting, meant.isEmpty() ? 0 : count);
            List<URI> nodes = new ArrayList<>(waiting.subList(0, count));
            Collections.rotate(waiting, -count);
            round = new Task<>(monitor, () -> askAll(nodes, token, meant));
        }
        return round;
    }

    private List<Answer> askAll(List<URI> nodes, String token, String meant) {
        StringBuilder addresses = new StringBuilder();
        for (URI node : nodes) {
            addresses.append(addresses.length() == 0 ? "" : ",").append(node.getRawAuthority());
        }
        String header = Connection.header("Waybill-Addresses", addresses.toString()) + Connection.header("Waybill-Cluster", meant);
        long began = Moment.uptime();
        List<Connection> connections = new ArrayList<>();
        List<Task<Answer>> tasks = new ArrayList<>();
        for (URI node : nodes) {
            Connection connection = new Connection(node, null);
            connections.add(connection);
            tasks.add(new Task<>(monitor, () -> {
                connection.send("/v1/time", token, header, Writer.newTag(), new byte[0], () -> { });
                return new Answer(node, connection.receive(() -> { }), meant);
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

    private static List<Answer> replies(List<Task<Answer>> tasks) {
        List<Answer> replies = new ArrayList<>();
        for (Task<Answer> task : tasks) {
            if (task.done && task.result != null) {
                replies.add(task.result);
            }
        }
        return replies;
    }

    private static boolean isComplete(List<Task<Answer>> tasks) {
        boolean allDone = true;
        for (Task<Answer> task : tasks) {
            allDone &= task.done;
        }
        return allDone || !listedIn(replies(tasks)).isEmpty();
    }

    /** Returns the cluster that lists all the addresses, or "". */
    private static String listedIn(List<Answer> replies) {
        for (Answer reply : replies) {
            if (reply.listed) {
                return reply.cluster;
            }
        }
        return "";
    }

    private synchronized String judge(URI address, Task<List<Answer>> asked) throws IOException {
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
        for (Answer reply : asked.result) {
            names.add(reply.cluster);
        }
        names.removeAll(Collections.singleton(""));
        boolean opposed = names.contains(ANOTHER) || !names.isEmpty() && Collections.frequency(names, names.get(0)) < names.size();
        disputed |= opposed;
        if (!opposed && !names.isEmpty() && names.size() < asked.result.size()) {
            toName = names.get(0);
            throw new IOException("some addresses hide their cluster's name, and must be asked again");
        }
        // Once two clusters have answered, the silence of one of them is not enough.
        if (opposed || disputed && 2 * asked.result.size() <= count) {
            throw new IOException("the addresses lead to more than one cluster");
        }
        if (!names.isEmpty()) {
            return names.get(0);
        }
        for (Answer reply : asked.result) {
            nameless.add(reply.address);
        }
        if (!nameless.contains(address)) {
            throw new IOException("the address does not lead to a node that serves");
        }
        return "";
    }
}

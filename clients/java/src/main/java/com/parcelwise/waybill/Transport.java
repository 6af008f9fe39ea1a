package com.parcelwise.waybill;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.parcelwise.waybill.WaybillException.Unavailable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.json.JSONException;
import org.json.JSONObject;

/** Sends one request until some node answers it, by the rules of docs/clients/retries.md. Times are in milliseconds. */
final class Transport {
    private static final int CONNECT_TIMEOUT = 3000;
    /** A node answers within this, also in a failover. */
    private static final int ANSWER_TIMEOUT = 10_000;
    private static final int FIRST_BACKOFF = 250, MAX_BACKOFF = 1000;
    private static final List<String> TRY_ELSEWHERE = Arrays.asList("NO_OWNER", "NOT_SERVING", "UNREACHABLE");

    static final class Response {
        int status;
        JSONObject body = new JSONObject();
        String outcome = "UNKNOWN", cause = "TIMED_OUT", reason = "no time was left, or the client is closed";
    }

    final ClusterClock clock = new ClusterClock();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final List<URI> nodes = new ArrayList<>();
    private final SSLSocketFactory tls;
    private final Callable<String> renewToken;
    private volatile String token;
    private volatile int at;

    Transport(Config config) {
        for (String node : config.nodes) {
            if (node.matches("https?://.+")) {
                nodes.add(URI.create(node));
            }
        }
        if (nodes.isEmpty() || nodes.size() < config.nodes.size()) {
            throw new IllegalArgumentException("nodes must be URLs, such as https://10.0.0.1:7400");
        }
        Collections.shuffle(nodes);
        tls = config.tls;
        token = config.token;
        renewToken = config.renewToken;
    }

    /** Returns a response that no retry would change. The node may hold the request for {@code wait}. */
    Response call(String path, JSONObject body, long deadline, int wait) throws Unavailable {
        byte[] data = body == null ? null : body.toString().getBytes(UTF_8);
        int backoff = FIRST_BACKOFF;
        boolean moved = false, renewed = false;
        Response last = new Response();
        for (long sent = ClusterClock.uptime(); sent < deadline && !stopped(); sent = ClusterClock.uptime()) {
            int node = at;
            last = attempt(nodes.get(node).resolve(path), data, (int) Math.min(ANSWER_TIMEOUT + wait, deadline - sent));
            clock.hear(Json.number(last.body, "now"), sent);

            if (last.cause.equals("UNAUTHENTICATED") && renewToken != null && !renewed) {
                renew();
                renewed = true;
                continue;
            }
            if (last.cause.equals("UNAUTHENTICATED") || last.cause.equals("FORBIDDEN")) {
                break; // That says nothing of earlier copies.
            }
            if (!last.outcome.equals("UNKNOWN") || last.cause.equals("STILL_OPEN")) {
                return last;
            }

            renewed = false;
            if (TRY_ELSEWHERE.contains(last.cause)) {
                at = (node + 1) % nodes.size();
                if (!moved) {
                    moved = true;
                    continue;
                }
            }
            // A request that a node kept for long has waited enough.
            long next = sent + (long) (backoff * (0.75 + Math.random() / 2));
            pause(Math.min(next, deadline) - ClusterClock.uptime());
            backoff = Math.min(2 * backoff, MAX_BACKOFF);
        }
        throw new Unavailable(last.cause, last.reason);
    }

    void close() {
        closed.countDown();
    }

    boolean stopped() {
        return closed.getCount() == 0 || Thread.currentThread().isInterrupted();
    }

    void pause(long millis) {
        try {
            closed.await(millis, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void renew() throws Unavailable {
        try {
            token = renewToken.call();
        } catch (Exception e) {
            throw new Unavailable("UNAUTHENTICATED", "the token could not be renewed: " + e);
        }
    }

    private Response attempt(URI uri, byte[] data, int timeout) {
        Response response = new Response();
        try {
            HttpURLConnection connection = send(uri, data, timeout);
            int status = connection.getResponseCode();
            JSONObject body = new JSONObject(readAll(status < 400 ? connection.getInputStream() : connection.getErrorStream()));
            if (status != 200 && !body.has("outcome") && !body.has("reason")) {
                throw new IOException("status " + status + " did not come from a node");
            }
            response.status = status;
            response.body = body;
            response.outcome = body.optString("outcome");
            response.cause = body.optString("cause");
            response.reason = body.optString("reason");
        } catch (IOException | JSONException e) {
            response.cause = "UNREACHABLE";
            response.reason = e.toString();
        }
        return response;
    }

    /** The platform may send a request again by itself. That is safe, as it has the same id. */
    private HttpURLConnection send(URI uri, byte[] data, int timeout) throws IOException {
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
        if (tls != null && connection instanceof HttpsURLConnection) {
            ((HttpsURLConnection) connection).setSSLSocketFactory(tls);
        }
        connection.setConnectTimeout(Math.min(timeout, CONNECT_TIMEOUT));
        connection.setReadTimeout(timeout);
        connection.setUseCaches(false);
        connection.setInstanceFollowRedirects(false);
        if (!token.isEmpty()) {
            connection.setRequestProperty("Authorization", "Bearer " + token);
        }
        if (data != null) {
            connection.setRequestProperty("Content-Type", "application/json");
            connection.setDoOutput(true);
            try (OutputStream out = connection.getOutputStream()) {
                out.write(data);
            }
        }
        return connection;
    }

    private static String readAll(InputStream body) throws IOException {
        if (body == null) {
            throw new IOException("the response has no body");
        }
        try (InputStream in = body) {
            ByteArrayOutputStream all = new ByteArrayOutputStream();
            byte[] chunk = new byte[4096];
            for (int n = in.read(chunk); n >= 0; n = in.read(chunk)) {
                all.write(chunk, 0, n);
            }
            return all.toString("UTF-8");
        }
    }
}

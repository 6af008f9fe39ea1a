package com.parcelwise.waybill;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocketFactory;

/** How to reach a cluster. A client copies it. */
public final class Config {
    final String name;
    final List<String> nodes;
    SSLSocketFactory tls;
    String token = "", cluster = "";
    Callable<String> renewToken;
    long timeoutMillis = 30_000;

    /** The name is the device's, and must be the token's. Nodes are URLs, such as https://10.0.0.1:7400. */
    public Config(String name, String... nodes) {
        this.name = name;
        this.nodes = new ArrayList<>(Arrays.asList(nodes));
    }

    /** Sets whom to trust, in place of the system's authorities. */
    public Config tls(SSLSocketFactory tls) {
        this.tls = tls;
        return this;
    }

    public Config token(String token) {
        this.token = token;
        return this;
    }

    /** Sets what is asked for another token when a node refuses the present one. */
    public Config renewToken(Callable<String> renewToken) {
        this.renewToken = renewToken;
        return this;
    }

    /**
     * Names the cluster, by the id on the first line of {@code waybill status}. The client then uses only that one, or a restore of it.
     * Without this, it keeps to the cluster that its outbox remembers, or else to the first that it reaches.
     */
    public Config cluster(String id) {
        if (!Checks.text(id).isEmpty() && !Clusters.isId(id)) {
            throw new IllegalArgumentException("cluster must be an id, as on the first line of waybill status");
        }
        cluster = id;
        return this;
    }

    /** Sets how long each call retries. The default is 30 s. */
    public Config timeout(long timeout, TimeUnit unit) {
        timeoutMillis = Math.min(unit.toMillis(timeout), Monitor.NEVER);
        return this;
    }
}

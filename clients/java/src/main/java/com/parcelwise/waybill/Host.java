package com.parcelwise.waybill;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** A host's name. It is looked up for each connection, and its last answer serves while the resolver fails or is slow. */
final class Host {
    /** A look-up is waited for so many milliseconds if there is an earlier answer. */
    private static final int SHORT_WAIT = 50;
    private static final ConcurrentMap<String, Host> ALL = new ConcurrentHashMap<>();

    private final String name;
    private final Monitor monitor = new Monitor();
    private volatile List<InetAddress> addresses;
    /** There is one at a time, and it outlives the call that began it. */
    private Task<List<InetAddress>> lookUp;
    /** Where in the addresses the next connection starts. */
    private volatile int first;

    private Host(String name) {
        this.name = name;
    }

    static Host named(String name) {
        ALL.putIfAbsent(name, new Host(name));
        return ALL.get(name);
    }

    List<InetAddress> addresses(long deadline) throws IOException {
        Task<List<InetAddress>> task = begin();
        monitor.await(() -> task.done, addresses == null ? deadline : Moment.uptime() + SHORT_WAIT);
        if (addresses == null) {
            throw new UnknownHostException(task.done ? String.valueOf(task.failure) : "the look-up of " + name + " takes too long");
        }
        List<InetAddress> inTurn = new ArrayList<>(addresses);
        Collections.rotate(inTurn, -first);
        return inTurn;
    }

    /** Has later connections try the others first. */
    void passOver(InetAddress failed) {
        first = addresses.indexOf(failed) + 1;
    }

    private synchronized Task<List<InetAddress>> begin() {
        if (lookUp == null || lookUp.done) {
            lookUp = new Task<>(monitor, () -> addresses = Arrays.asList(InetAddress.getAllByName(name)));
        }
        return lookUp;
    }
}

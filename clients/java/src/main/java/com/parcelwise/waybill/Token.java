package com.parcelwise.waybill;

import com.parcelwise.waybill.WaybillException.Unavailable;
import java.util.concurrent.Callable;

/** The token, and its renewal. No message here may hold one. */
final class Token {
    private static final int RENEWAL_TIMEOUT = 10_000;

    final Callable<String> renewal;
    volatile String value;

    Token(String value, Callable<String> renewal) {
        this.value = checked(value);
        this.renewal = renewal;
    }

    /** Returns once there may be a better token. A renewal that is late is no longer waited for, but still counts. */
    void renew(String refused, Monitor monitor, long deadline) throws Unavailable {
        if (!value.equals(refused)) {
            return;
        }
        Task<String> task = new Task<>(monitor, () -> value = checked(renewal.call()));
        boolean done = monitor.await(() -> task.done, Math.min(deadline, Moment.uptime() + RENEWAL_TIMEOUT));
        if (!done || task.failure != null) { // A failure's text may quote a token.
            throw new Unavailable("UNAUTHENTICATED", "the token could not be renewed: " + (done ? task.failure.getClass().getName() : "it took too long"));
        }
    }

    /** A token that was read from a file ends in a newline. */
    private static String checked(String token) {
        if (token == null || !token.trim().matches("[!-~]*")) {
            throw new IllegalArgumentException("a token is one word of ASCII");
        }
        return token.trim();
    }
}

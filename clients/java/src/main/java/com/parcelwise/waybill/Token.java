package com.parcelwise.waybill;

import com.parcelwise.waybill.WaybillException.Unavailable;
import java.util.concurrent.Callable;
import org.json.JSONException;
import org.json.JSONObject;

/** The token, and its renewal. No message here may hold one. */
final class Token {
    private static final int RENEWAL_TIMEOUT = 10_000;
    private static final int FIRST_PAUSE = 250, MAX_PAUSE = 30_000;
    static final String BASE64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

    final Callable<String> renewal;
    volatile String value;
    /** Why the last sparing renewal failed, or null. */
    volatile String failure;
    /** The next of those is not before this time. Each lengthens the pause, until a node takes the token. */
    private long renewAt = Moment.uptime();
    private volatile int pause;

    Token(String value, Callable<String> renewal) {
        this.value = checked(value);
        this.renewal = renewal;
    }

    /** Returns one of the times that a token has, in microseconds, or 0 if it does not tell. */
    static long time(String token, String claim) {
        String[] parts = token.split("\\.");
        try {
            return new JSONObject(parts.length == 3 ? decode(parts[1]) : "{}").optLong(claim) * 1_000_000;
        } catch (JSONException e) {
            return 0;
        }
    }

    /** Gives a character for each byte. Older Androids lack java.util.Base64. */
    private static String decode(String base64) {
        StringBuilder text = new StringBuilder();
        for (int at = 0, bits = 0; at < base64.length(); at++) {
            bits = bits << 6 | BASE64.indexOf(base64.charAt(at));
            if (at % 4 != 0) {
                text.append((char) (bits >> (6 - 2 * (at % 4)) & 0xff));
            }
        }
        return text.toString();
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

    /** This is for calls that are not retried. Many may be refused at once, and so may each new token. */
    void renewSparingly(String refused, Monitor monitor) {
        synchronized (this) {
            if (renewal == null || Moment.uptime() < renewAt) {
                return;
            }
            renewAt = Monitor.NEVER;
        }
        try {
            renew(refused, monitor, Monitor.NEVER);
            failure = null;
        } catch (Unavailable e) {
            failure = e.getMessage();
        }
        synchronized (this) {
            renewAt = Moment.uptime() + pause;
            pause = Math.min(Math.max(2 * pause, FIRST_PAUSE), MAX_PAUSE);
        }
    }

    void noteTaken() {
        pause = 0;
    }

    /** A token that was read from a file ends in a newline. */
    private static String checked(String token) {
        if (token == null || !token.trim().matches("[!-~]*")) {
            throw new IllegalArgumentException("a token is one word of ASCII");
        }
        return token.trim();
    }
}

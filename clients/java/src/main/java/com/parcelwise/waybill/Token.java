package com.parcelwise.waybill;

import com.parcelwise.waybill.WaybillException.Unavailable;
import java.util.concurrent.Callable;
import org.json.JSONException;
import org.json.JSONObject;

/** The token, and its renewal. No message here may hold one. */
final class Token {
    private static final int RENEWAL_TIMEOUT = 10_000;
    /** A token's last moments are so many seconds, or a quarter of its life, and one more for the nodes' clocks. */
    private static final int LAST_MOMENTS = 5;
    private static final String BASE64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

    final Callable<String> renewal;
    volatile String value;

    Token(String value, Callable<String> renewal) {
        this.value = checked(value);
        this.renewal = renewal;
    }

    /** In milliseconds, and 0 if the cluster's time is not in them, or the token does not tell. */
    long lastMomentsLeft(long now) {
        String[] parts = value.split("\\.");
        try {
            JSONObject claims = new JSONObject(parts.length == 3 ? decode(parts[1]) : "{}");
            double end = claims.getDouble("exp"), left = end - now / 1e6;
            return -1 < left && left < Math.min(LAST_MOMENTS, (end - claims.getDouble("iat")) / 4) ? (long) (1000 * (left + 1)) : 0;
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

    /** A token that was read from a file ends in a newline. */
    private static String checked(String token) {
        if (token == null || !token.trim().matches("[!-~]*")) {
            throw new IllegalArgumentException("a token is one word of ASCII");
        }
        return token.trim();
    }
}

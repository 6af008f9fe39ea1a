package com.parcelwise.waybill;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Arguments are checked at the call. One that can't be sent as it is gets an error, and is never changed. */
final class Checks {
    static final int MAX_CLIENT_BYTES = 128, MAX_KEY_BYTES = 512;
    /** A seq is a time from 2020 to 2200. */
    static final long MIN_SEQ = 1_577_836_800_000_000L, MAX_SEQ = 7_258_118_400_000_000L;

    private Checks() {}

    /** Java would turn half of a surrogate pair into "?", and JSON would leave a null out. */
    static String text(String value) {
        if (value == null || hasSurrogate(value) && !UTF_8.newEncoder().canEncode(value)) {
            throw new IllegalArgumentException("text must not be null, or hold half of a surrogate pair");
        }
        return value;
    }

    private static boolean hasSurrogate(String value) {
        for (int i = 0; i < value.length(); i++) {
            if (Character.isSurrogate(value.charAt(i))) {
                return true;
            }
        }
        return false;
    }

    static long notNegative(long n) {
        if (n < 0) {
            throw new IllegalArgumentException(n + " is negative");
        }
        return n;
    }

    static boolean fits(String name, int most) {
        return !name.isEmpty() && name.getBytes(UTF_8).length <= most;
    }

    static String key(String key) {
        if (!fits(text(key), MAX_KEY_BYTES)) {
            throw new IllegalArgumentException("a key has 1 to " + MAX_KEY_BYTES + " bytes");
        }
        return key;
    }
}

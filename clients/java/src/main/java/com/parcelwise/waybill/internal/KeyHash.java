package com.parcelwise.waybill.internal;

import static java.lang.Long.rotateLeft;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The XXH64 of a key, with the seed 0, by which the nodes find its shard. */
public final class KeyHash {
    private static final long P1 = 0x9E3779B185EBCA87L, P2 = 0xC2B2AE3D27D4EB4FL, P3 = 0x165667B19E3779F9L;
    private static final long P4 = 0x85EBCA77C2B2AE63L, P5 = 0x27D4EB2F165667C5L;

    private KeyHash() {}

    /** The hash is unsigned, and older Androids lack Long.remainderUnsigned. */
    public static long shardOf(String key, long shards) {
        long hash = of(key);
        return ((hash >>> 1) % shards * 2 + (hash & 1)) % shards;
    }

    public static long of(String key) {
        ByteBuffer bytes = ByteBuffer.wrap(key.getBytes(UTF_8)).order(ByteOrder.LITTLE_ENDIAN);
        long hash = (bytes.remaining() < 32 ? P5 : stripes(bytes)) + bytes.capacity();
        while (bytes.remaining() >= 8) {
            hash = rotateLeft(hash ^ round(0, bytes.getLong()), 27) * P1 + P4;
        }
        if (bytes.remaining() >= 4) {
            hash = rotateLeft(hash ^ (bytes.getInt() & 0xFFFFFFFFL) * P1, 23) * P2 + P3;
        }
        while (bytes.hasRemaining()) {
            hash = rotateLeft(hash ^ (bytes.get() & 0xFF) * P5, 11) * P1;
        }
        hash = (hash ^ hash >>> 33) * P2;
        hash = (hash ^ hash >>> 29) * P3;
        return hash ^ hash >>> 32;
    }

    private static long stripes(ByteBuffer bytes) {
        long[] sums = {P1 + P2, P2, 0, -P1};
        while (bytes.remaining() >= 32) {
            for (int i = 0; i < sums.length; i++) {
                sums[i] = round(sums[i], bytes.getLong());
            }
        }
        long hash = rotateLeft(sums[0], 1) + rotateLeft(sums[1], 7) + rotateLeft(sums[2], 12) + rotateLeft(sums[3], 18);
        for (long sum : sums) {
            hash = (hash ^ round(0, sum)) * P1 + P4;
        }
        return hash;
    }

    private static long round(long sum, long word) {
        return rotateLeft(sum + word * P2, 31) * P1;
    }
}

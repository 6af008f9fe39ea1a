package com.parcelwise.waybill;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.Random;

/** A file of nothing, which keeps the room on the disk that sending will need. */
final class Room {
    private static final int STEP = 4 << 10;

    private final File file;

    Room(String outbox) {
        file = new File(outbox + "-room");
    }

    void keep(long size, boolean atMost) throws IOException {
        try (RandomAccessFile room = new RandomAccessFile(file, "rw")) {
            if (atMost && room.length() > size + 2 * STEP) {
                room.setLength(size);
            }
            for (room.seek(room.length()); room.length() < size; ) {
                byte[] step = new byte[STEP];
                new Random().nextBytes(step); // Zeros may take no room.
                room.write(step);
            }
        }
    }

    /** Frees so much and a quarter of the rest. All at once might go to another program. */
    void give(long size) {
        try (RandomAccessFile room = new RandomAccessFile(file, "rw")) {
            room.setLength(Math.max(room.length() - size, 0) * 3 / 4);
        } catch (IOException e) {
            // Then there is none to give.
        }
    }
}

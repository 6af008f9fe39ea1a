package com.parcelwise.waybill;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.Random;

/** A file of nothing, which keeps the room on the disk that sending will need. */
final class Room {
    private static final int STEP = 4 << 10;

    private final File file, journal;

    Room(String outbox) {
        file = new File(outbox + "-room");
        journal = new File(outbox + "-journal");
    }

    long size() {
        return file.length();
    }

    void keep(long size, boolean atMost) throws Outbox.Full {
        if (atMost && size() > size + 2 * STEP) {
            cutTo(size);
        }
        try (RandomAccessFile room = new RandomAccessFile(file, "rw")) {
            for (room.seek(room.length()); room.length() < size; ) {
                byte[] step = new byte[STEP];
                new Random().nextBytes(step); // Zeros may take no room.
                room.write(step);
            }
        } catch (IOException e) {
            throw new Outbox.Full("the disk lacks the room to send another write: " + e);
        }
    }

    /** SQLite keeps its journal, and ignores what lies behind the last commit's part. */
    void lengthenJournal(int size) {
        long length = journal.length();
        if (length > 0 && length < size) {
            byte[] more = new byte[size - (int) length + STEP];
            new Random().nextBytes(more);
            try (FileOutputStream out = new FileOutputStream(journal, true)) {
                out.write(more);
            } catch (IOException e) {
                // Then the room must do.
            }
        }
    }

    /** Frees so much and a quarter of the rest. All at once might go to another program. */
    void give(long size) {
        cutTo(Math.max(size() - size, 0) * 3 / 4);
    }

    void cutTo(long size) {
        try (RandomAccessFile room = new RandomAccessFile(file, "rw")) {
            room.setLength(Math.min(size, room.length()));
        } catch (IOException e) {
            // Then there is none to give.
        }
    }
}

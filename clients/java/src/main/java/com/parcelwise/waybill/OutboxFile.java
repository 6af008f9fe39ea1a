package com.parcelwise.waybill;

import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** An outbox's file, locked against other processes, and made whole if it is new. The platform gives the connections. */
public class OutboxFile implements Storage {
    private static final int SMALLEST_DATABASE = 512;

    public interface Opener {
        /** Returns a plain connection to a SQLite file, which it makes if there is none. */
        Storage open(File file) throws IOException;
    }

    private final Storage lock, database;

    public OutboxFile(File file, Opener opener) throws IOException {
        if (file.getPath().isEmpty() || file.getPath().equals(":memory:")) {
            throw new IOException("an outbox needs a file");
        }
        String path = file.getCanonicalPath();
        lock = opener.open(new File(path + "-lock"));
        try {
            hold(path);
            makeIfMissing(new File(path), opener);
            database = opener.open(new File(path));
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    @Override
    public List<String[]> run(String sql, String... args) throws IOException {
        return database.run(sql, args);
    }

    @Override
    public void close() throws IOException {
        try {
            database.close();
        } finally {
            lock.close();
        }
    }

    /** SQLite's lock is one that every system has. It is on a file of its own, as a process loses it by reading that file. */
    private void hold(String path) throws IOException {
        try {
            for (String statement : "PRAGMA busy_timeout = 0;PRAGMA journal_mode = MEMORY;PRAGMA locking_mode = EXCLUSIVE;BEGIN EXCLUSIVE;ROLLBACK".split(";")) {
                lock.run(statement);
            }
        } catch (IOException | RuntimeException e) {
            throw new Outbox.Locked(path + " can't be locked: " + e);
        }
    }

    /** SQLite takes an empty file for a new one. So a new one is made whole, and an empty one is damage. */
    private static void makeIfMissing(File file, Opener opener) throws IOException {
        if (!file.exists()) {
            // Older Androids can't read a link, and the rename would put a second outbox in its place.
            String[] beside = file.getParentFile().list();
            if (beside != null && Arrays.asList(beside).contains(file.getName())) {
                throw new IOException(file + " is a link to nothing: open the outbox by its own name first");
            }
            for (String stale : new String[] {"-new", "-new-journal", "-journal"}) {
                new File(file + stale).delete();
            }
            File made = new File(file + "-new");
            try (Storage storage = opener.open(made)) {
                storage.run("PRAGMA synchronous = EXTRA");
                storage.run("PRAGMA fullfsync = ON");
                storage.run("PRAGMA user_version = 0");
            }
            if (!made.renameTo(file)) {
                throw new IOException(file + " can't be made");
            }
        }
        if (file.length() < SMALLEST_DATABASE) {
            throw new Outbox.Damaged(file + " is damaged: it has been emptied");
        }
    }
}

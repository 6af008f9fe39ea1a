package com.parcelwise.waybill;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.parcelwise.waybill.Outbox.Damaged;
import com.parcelwise.waybill.Outbox.Full;
import com.parcelwise.waybill.Outbox.InDoubt;
import com.parcelwise.waybill.Outbox.Locked;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;

/**
 * The outbox's file. Each change is on disk when it returns. One thread may use it at a time.
 * clients/README.md gives the reasons for its settings.
 */
final class Queue {
    private static final String[] SETTINGS = {
        "PRAGMA busy_timeout = 2000", // A backup may be reading it.
        // Setting the journal's mode rolls back what a kill left. Only under an exclusive lock does that keep the journal, and so its room.
        "PRAGMA locking_mode = EXCLUSIVE",
        "PRAGMA journal_mode = PERSIST",
        "PRAGMA locking_mode = NORMAL",
        "PRAGMA synchronous = EXTRA",
        "PRAGMA fullfsync = ON",
    };
    private static final String[] TABLES = {
        "CREATE TABLE IF NOT EXISTS writes ("
                + "number INTEGER PRIMARY KEY AUTOINCREMENT, settled INTEGER NOT NULL, entry TEXT NOT NULL, checksum INTEGER NOT NULL)",
        "CREATE INDEX IF NOT EXISTS by_state ON writes (settled, number)",
    };
    private static final String[] ADD_HEAD = {
        "CREATE TABLE IF NOT EXISTS head (head TEXT NOT NULL, checksum INTEGER NOT NULL)",
        "DELETE FROM head",
        "INSERT INTO head VALUES ('', 0)",
    };
    /** Release 1.0.0 wrote version 1, and 1.1.0 version 2. Their rows stay as they are until they change. */
    private static final String VERSION = "3";
    /** A file has this version from its first write with parts until it is empty. Release 1.3.0 would send such a write out of order. */
    private static final String PARTS_VERSION = "4";
    /** Python's and TypeScript's files have these tables too. Only Python puts a blank after a name, and TypeScript 1.0.0 began with the number. */
    private static final String OWN_ROW = "SELECT EXISTS (SELECT 1 FROM writes WHERE entry NOT GLOB '*\"note\": *' AND entry NOT GLOB '{\"number\":*')";
    /** The room that is kept for a commit's journal, and for each write's row to grow. */
    private static final int COMMIT_ROOM = 32 << 10, WRITE_ROOM = 512;
    /** The journal is kept long enough for a commit that changes so many bytes of rows. */
    private static final int MOST_CHANGED = 2 << 20;
    private static final int ROWS_AT_ONCE = 100, FORGETS_AT_ONCE = 1000;
    /** A longer row has pages of its own. SQLite would write the new ones before it freed the old. */
    private static final int LARGE_ROW = 4000;

    /** One row that each commit changes. If it is not as this process left it, another has the file. */
    private final class Head {
        final long last, count;
        final String owner, text;

        Head(long last, long count, String owner) {
            this.last = last;
            this.count = count;
            this.owner = owner;
            // The cluster, the past and the time are part of the random word, where older libraries pass them over.
            text = last + " " + count + " " + Writer.newTag() + "=" + cluster + "!" + past + "@" + heard + " " + owner;
        }
    }

    private interface Change {
        void make() throws IOException;
    }

    interface Reader {
        void read(Entry entry);
    }

    /** One commit: new writes, and the new states of others. No other change may come between its admits and its commit. */
    final class Batch {
        private long added, bytes, used, kept;

        /** Keeps the room that sending a new write will need, and returns the number that it is to have. */
        long admit(Entry entry, long most) throws IOException {
            if (added == 0) {
                confirmEarlier();
                used = (number("PRAGMA page_count") - number("PRAGMA freelist_count")) * number("PRAGMA page_size");
                kept = room.size();
            }
            long count = head.count + added + 1, before = room.size();
            if (count > most) {
                throw new Full("the outbox is full: forget some results first");
            }
            try { // Rows that grow split their pages, so they may come to take twice as many.
                room.keep(COMMIT_ROOM + used + 2 * (bytes + entry.rowSize) + WRITE_ROOM * count, count == 1);
            } catch (Full e) {
                room.cutTo(before); // Smaller writes may still fit.
                throw e;
            }
            bytes += entry.rowSize;
            return head.last + ++added;
        }

        /** The entries include those that were admitted. */
        void commit(List<Entry> entries) throws IOException {
            if (entries.isEmpty()) {
                return;
            }
            confirmEarlier();
            Change commit = () -> change(new Head(head.last + added, head.count + added, head.owner), () -> {
                for (Entry entry : entries) {
                    write(entry);
                }
            });
            if (added == 0) {
                withRoom(commit);
                return;
            }
            try {
                commit.make();
            } catch (IOException e) {
                if (!(e instanceof InDoubt)) {
                    room.cutTo(kept);
                }
                throw e;
            }
            room.lengthenJournal(2 * COMMIT_ROOM + (int) Math.min(used + bytes, MOST_CHANGED));
        }
    }

    /** The highest id that the outbox knows a shard to have recorded. Each commit saves it. */
    long heard;
    /** What the machine remembers of the writes that have ended. Each commit saves that too. */
    String past = "";
    /** Which cluster the writes are for, as {@link Clusters} has it. Each commit saves that as well. */
    String cluster = "";

    private final Storage storage;
    private Room room;
    private Head head;
    /** The head of a commit that failed, and may have been made all the same. */
    private Head doubted;
    /** It was made, and the disk may lack it. */
    private boolean unsynced;

    Queue(Storage storage) throws IOException {
        this.storage = storage;
        try {
            String path = run("PRAGMA database_list").get(0)[2];
            if (path == null || path.isEmpty()) {
                throw new IOException("an outbox needs a file");
            }
            room = new Room(path);
            withRoom(this::takeOver);
        } catch (IOException | RuntimeException e) {
            storage.close();
            throw e;
        }
    }

    long last() throws IOException {
        confirm();
        checkHead();
        return head.last;
    }

    /** Null if there is no such write. */
    Entry get(long number) throws IOException {
        Entry[] found = {null};
        select("number = ?", 1, entry -> found[0] = entry, Long.toString(number));
        return found[0];
    }

    /** It passes over those that the file lacks. */
    void each(List<Long> numbers, Reader reader) throws IOException {
        for (int at = 0; at < numbers.size(); at += ROWS_AT_ONCE) {
            String list = numbers.subList(at, Math.min(at + ROWS_AT_ONCE, numbers.size())).toString();
            select("number IN (" + list.substring(1, list.length() - 1) + ")", ROWS_AT_ONCE, reader);
        }
    }

    void eachUnsettled(Reader reader) throws IOException {
        for (long after = select("settled = 0", ROWS_AT_ONCE, reader); after != 0; ) {
            after = select("settled = 0 AND number > " + after, ROWS_AT_ONCE, reader);
        }
    }

    /** Returns the number of the last write that it has read, or 0. */
    long select(String condition, int limit, Reader reader, String... args) throws IOException {
        confirm();
        List<String[]> rows = new ArrayList<>();
        transact("DEFERRED", () -> { // Apart, each query would lock the file anew.
            checkHead();
            rows.addAll(run("SELECT number, settled, entry, checksum FROM writes WHERE " + condition + " ORDER BY number LIMIT " + limit, args));
            run("COMMIT");
        });
        long number = 0;
        for (String[] row : rows) {
            if (!checksum(row[0] + " " + row[1] + " " + row[2]).equals(row[3])) {
                throw new Damaged("write " + row[0] + " in the outbox is damaged");
            }
            number = Long.parseLong(row[0]);
            reader.read(Entry.decode(number, row[2]));
        }
        return number;
    }

    void forget(long[] numbers) throws IOException {
        confirm();
        for (int at = 0; at < numbers.length; at += FORGETS_AT_ONCE) {
            String list = Arrays.toString(Arrays.copyOfRange(numbers, at, Math.min(at + FORGETS_AT_ONCE, numbers.length)));
            String rows = "FROM writes WHERE settled = 1 AND number IN (" + list.substring(1, list.length() - 1) + ")";
            long count = number("SELECT count(*) " + rows);
            if (count > 0) {
                withRoom(() -> change(new Head(head.last, head.count - count, head.owner), () -> run("DELETE " + rows)));
            }
        }
    }

    /** What is in doubt is an earlier change, and not the one that fails with this. */
    static IOException earlierDoubt(InDoubt doubt) {
        return new IOException("the outbox's disk has failed", doubt.getCause());
    }

    void close() throws IOException {
        try {
            confirm();
            withRoom(() -> change(new Head(head.last, head.count, Processes.NONE), () -> {}));
        } catch (IOException e) {
            // Then it is free once this process ends.
        }
        storage.close();
    }

    /** Blanks keep the room for its id and result inside the file, where no other program can take it. */
    private void write(Entry entry) throws IOException {
        String json = entry.encode(), text = json + blanks(entry.rowSize - json.getBytes(UTF_8).length);
        String number = Long.toString(entry.state.number), settled = entry.isSettled() ? "1" : "0", sum = checksum(number + " " + settled + " " + text);
        if (entry.state.number > head.last) {
            run("INSERT INTO writes VALUES (?, ?, ?, ?)", number, settled, text, sum);
            if (!entry.write.partKeys.isEmpty()) {
                run("PRAGMA user_version = " + PARTS_VERSION);
            }
            return;
        }
        if (entry.rowSize > LARGE_ROW) {
            run("UPDATE writes SET entry = '' WHERE number = " + number);
        }
        run("UPDATE writes SET settled = ?, entry = ?, checksum = ? WHERE number = ?", settled, text, sum, number);
    }

    private void confirmEarlier() throws IOException {
        try {
            confirm();
        } catch (InDoubt e) {
            throw earlierDoubt(e);
        }
    }

    /** Checks the file, and commits. A killed program can leave a commit that only the kernel holds. */
    private void takeOver() throws IOException {
        runAll(SETTINGS);
        transact("IMMEDIATE", () -> {
            String version = value("PRAGMA user_version");
            if (!version.matches("[0-4]") || !value("PRAGMA integrity_check").equals("ok")) {
                throw new Damaged("the outbox is damaged, or is from a later release");
            }
            if (version.equals("0")) {
                runAll(TABLES);
            }
            String[] rows = run("SELECT count(*), coalesce(max(number), 0) FROM writes").get(0);
            if (!rows[0].equals("0") && number(OWN_ROW) == 0) {
                throw new Damaged("the outbox is damaged, or is from another language's library");
            }
            long last = version.matches("[2-4]") ? lastInHead(rows[0]) : addHead(Long.parseLong(rows[1]));
            head = new Head(last, Long.parseLong(rows[0]), Processes.name("self"));
            run("PRAGMA user_version = " + (version.equals(PARTS_VERSION) ? PARTS_VERSION : VERSION));
            commit(head);
        });
    }

    private long lastInHead(String count) throws IOException {
        String text = value("SELECT head FROM head");
        String[] parts = text.split(" ");
        if (!checksum(text).equals(value("SELECT checksum FROM head")) || !parts[1].equals(count)) {
            throw new Damaged("the outbox is damaged");
        }
        if (Processes.runsElsewhere(parts[3])) {
            throw new Locked("process " + parts[3].split(":")[0] + " has the outbox open");
        }
        String[] change = parts[2].split("@");
        heard = change.length > 1 ? Long.parseLong(change[1]) : 0;
        past = change[0].replaceFirst("[^!]*!?", "");
        cluster = change[0].split("!")[0].replaceFirst("[^=]*=?", "");
        return Long.parseLong(parts[0]);
    }

    private long addHead(long highest) throws IOException {
        runAll(ADD_HEAD);
        return Math.max(highest, number("SELECT coalesce(max(seq), 0) FROM sqlite_sequence"));
    }

    /** Nothing is read from a commit that failed, until a later one has put it on disk. */
    private void confirm() throws InDoubt {
        try {
            if (doubted != null && value("SELECT head FROM head").equals(doubted.text)) {
                head = doubted;
                unsynced = true;
            }
            doubted = null;
            if (unsynced) {
                tryChange(new Head(head.last, head.count, head.owner), () -> {});
                unsynced = false;
            }
        } catch (IOException e) {
            throw new InDoubt(e);
        }
    }

    private void withRoom(Change change) throws IOException {
        try {
            change.make();
        } catch (Damaged | InDoubt | Locked e) {
            throw e;
        } catch (IOException e) {
            room.give(COMMIT_ROOM);
            change.make();
        }
    }

    /** Throws InDoubt, or else an error means that nothing has changed. */
    private void change(Head next, Change change) throws IOException {
        Head before = head;
        try {
            tryChange(next, change);
        } catch (IOException e) {
            confirm();
            if (head == before) {
                throw e;
            }
        }
    }

    private void tryChange(Head next, Change change) throws IOException {
        transact("IMMEDIATE", () -> {
            checkHead();
            change.make();
            doubted = next;
            commit(next);
            head = next;
            doubted = null;
        });
    }

    private void transact(String kind, Change change) throws IOException {
        run("BEGIN " + kind);
        try {
            change.make();
        } catch (IOException | RuntimeException e) {
            try {
                run("ROLLBACK");
            } catch (IOException alreadyDone) {
                e.addSuppressed(alreadyDone);
            }
            throw e;
        }
    }

    private void commit(Head next) throws IOException {
        if (next.count == 0) {
            run("PRAGMA user_version = " + VERSION);
        }
        run("UPDATE head SET head = ?, checksum = ?", next.text, checksum(next.text));
        run("COMMIT");
    }

    private void checkHead() throws IOException {
        if (!value("SELECT head FROM head").equals(head.text) || value("PRAGMA user_version").compareTo(VERSION) < 0) {
            throw new Locked("another process has taken the outbox, or it has been replaced");
        }
    }

    private String value(String query) throws IOException {
        List<String[]> rows = run(query);
        return rows.isEmpty() ? "" : String.valueOf(rows.get(0)[0]);
    }

    private long number(String query) throws IOException {
        return Long.parseLong(value(query));
    }

    private void runAll(String[] statements) throws IOException {
        for (String statement : statements) {
            run(statement);
        }
    }

    /** Each platform has its own errors, but they all quote SQLite's. */
    private List<String[]> run(String sql, String... args) throws IOException {
        try {
            return storage.run(sql, args);
        } catch (IOException | RuntimeException e) {
            String text = e.toString();
            if (text.contains("malformed") || text.contains("not a database")) {
                throw new Damaged("the outbox is damaged: " + text);
            }
            throw text.contains("disk is full") ? new Full(text) : new IOException(e.getMessage(), e);
        }
    }

    private static String blanks(int count) {
        return new String(new char[Math.max(count, 0)]).replace('\0', ' ');
    }

    private static String checksum(String text) {
        CRC32 crc = new CRC32();
        crc.update(text.getBytes(UTF_8));
        return Long.toString(crc.getValue());
    }
}

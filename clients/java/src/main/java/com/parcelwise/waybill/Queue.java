package com.parcelwise.waybill;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.json.JSONException;
import org.json.JSONObject;

/**
 * The outbox's file. Each change is on disk when it returns. One thread may use it at a time.
 * clients/README.md gives the reasons for its settings.
 */
final class Queue {
    private static final String[] OPENING = {
        "PRAGMA locking_mode = EXCLUSIVE",
        "PRAGMA journal_mode = DELETE",
        "PRAGMA synchronous = EXTRA",
        "PRAGMA fullfsync = ON",
        "CREATE TABLE IF NOT EXISTS writes ("
                + "number INTEGER PRIMARY KEY AUTOINCREMENT, settled INTEGER NOT NULL, entry TEXT NOT NULL, checksum INTEGER NOT NULL)",
        "CREATE INDEX IF NOT EXISTS by_state ON writes (settled, number)",
        "PRAGMA user_version = 1",
    };

    static final class Entry {
        long number;
        Write write;
        String note;
        /** Null until it is about to be sent. */
        WriteId id;
        /** Null until it is settled. */
        Outcome outcome;
    }

    private final Storage storage;

    Queue(Storage storage) throws IOException {
        this.storage = storage;
        try {
            for (String statement : OPENING) {
                storage.run(statement);
            }
            if (!value("PRAGMA integrity_check").equals("ok")) {
                throw new IOException("the outbox is damaged");
            }
        } catch (IOException e) {
            storage.close();
            throw e;
        }
    }

    long last() throws IOException {
        return Long.parseLong(value("SELECT coalesce(max(seq), 0) FROM sqlite_sequence"));
    }

    long count() throws IOException {
        return Long.parseLong(value("SELECT count(*) FROM writes"));
    }

    void save(Entry entry) throws IOException {
        String number = Long.toString(entry.number), settled = entry.outcome == null ? "0" : "1", text = encode(entry);
        storage.run("REPLACE INTO writes VALUES (?, ?, ?, ?)", number, settled, text, checksum(number, settled, text));
    }

    List<Entry> select(String column, long value, int limit) throws IOException {
        List<Entry> entries = new ArrayList<>();
        for (String[] row : storage.run("SELECT * FROM writes WHERE " + column + " = " + value + " ORDER BY number LIMIT " + limit)) {
            if (!checksum(row[0], row[1], row[2]).equals(row[3])) {
                throw new IOException("write " + row[0] + " in the outbox is damaged");
            }
            entries.add(decode(Long.parseLong(row[0]), row[2]));
        }
        return entries;
    }

    void forget(long number) throws IOException {
        storage.run("DELETE FROM writes WHERE settled = 1 AND number = " + number);
    }

    void close() throws IOException {
        storage.close();
    }

    private String value(String query) throws IOException {
        return storage.run(query).get(0)[0];
    }

    private static String checksum(String number, String settled, String text) {
        CRC32 crc = new CRC32();
        crc.update((number + " " + settled + " " + text).getBytes(UTF_8));
        return Long.toString(crc.getValue());
    }

    private static String encode(Entry entry) throws IOException {
        try {
            JSONObject json = new JSONObject().put("write", new JSONObject(entry.write.json)).put("note", entry.note);
            json.putOpt("id", entry.id == null ? null : entry.id.addTo(new JSONObject()));
            return json.putOpt("answer", entry.outcome == null ? null : entry.outcome.answer).toString();
        } catch (JSONException e) {
            throw new IOException(e);
        }
    }

    private static Entry decode(long number, String text) throws IOException {
        try {
            JSONObject json = new JSONObject(text), write = json.getJSONObject("write");
            Entry entry = new Entry();
            entry.number = number;
            entry.write = new Write(write.getString("key"), write.toString());
            entry.note = json.optString("note");
            entry.id = json.has("id") ? WriteId.from(json.getJSONObject("id")) : null;
            entry.outcome = json.has("answer") ? Outcome.from(entry.id, json.getJSONObject("answer")) : null;
            return entry;
        } catch (JSONException e) {
            throw new IOException(e);
        }
    }
}

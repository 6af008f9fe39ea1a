package com.parcelwise.waybill;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** One connection to a SQLite file. The JVM has {@link JdbcStorage}, and the README has one for Android. */
public interface Storage extends Closeable {
    /** Runs one statement, which may begin or end a transaction, and returns its rows, if any, as text. */
    List<String[]> run(String sql, String... args) throws IOException;
}

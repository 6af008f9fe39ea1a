package com.parcelwise.waybill;

import java.io.File;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A plain connection to a SQLite file, on the JVM. */
final class JdbcConnection implements Storage {
    private final Connection connection;
    /** Those with arguments are few, and run for each row. */
    private final Map<String, PreparedStatement> prepared = new HashMap<>();

    JdbcConnection(File file) throws IOException {
        try {
            connection = DriverManager.getConnection("jdbc:sqlite:" + file);
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }

    @Override
    public List<String[]> run(String sql, String... args) throws IOException {
        try {
            PreparedStatement statement = prepared.containsKey(sql) ? prepared.remove(sql) : connection.prepareStatement(sql);
            try {
                List<String[]> rows = run(statement, args);
                if (args.length > 0) {
                    prepared.put(sql, statement);
                }
                return rows;
            } finally {
                if (!prepared.containsKey(sql)) { // One that has failed can't run again.
                    statement.close();
                }
            }
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }

    private static List<String[]> run(PreparedStatement statement, String[] args) throws SQLException {
        for (int i = 0; i < args.length; i++) {
            statement.setString(i + 1, args[i]);
        }
        List<String[]> rows = new ArrayList<>();
        try (ResultSet found = statement.execute() ? statement.getResultSet() : null) {
            while (found != null && found.next()) {
                String[] row = new String[found.getMetaData().getColumnCount()];
                for (int i = 0; i < row.length; i++) {
                    row[i] = found.getString(i + 1);
                }
                rows.add(row);
            }
        }
        return rows;
    }

    @Override
    public void close() throws IOException {
        try {
            connection.close();
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }
}

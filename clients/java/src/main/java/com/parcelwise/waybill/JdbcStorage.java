package com.parcelwise.waybill;

import java.io.File;
import java.io.IOException;

/** An outbox's file on the JVM. It needs org.xerial:sqlite-jdbc on the class path. */
public final class JdbcStorage extends OutboxFile {
    public JdbcStorage(String path) throws IOException {
        super(new File(path), JdbcConnection::new);
    }
}

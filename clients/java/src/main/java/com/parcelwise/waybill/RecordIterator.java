package com.parcelwise.waybill;

import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;

/** Goes through a list, and fetches each page when it gets there. */
final class RecordIterator implements Iterator<Map.Entry<String, StoredRecord>> {
    private final Client client;
    private final String prefix;
    private final int pageSize;
    private Iterator<Map.Entry<String, StoredRecord>> page = Collections.emptyIterator();
    /** It is null once the last page has been fetched. */
    private String after;

    RecordIterator(Client client, String prefix, String after, int pageSize) {
        this.client = client;
        this.prefix = prefix;
        this.after = after == null ? "" : after;
        this.pageSize = pageSize;
    }

    @Override
    public boolean hasNext() {
        while (!page.hasNext() && after != null) {
            try {
                RecordPage fetched = client.listPage(prefix, after, pageSize);
                page = fetched.records.entrySet().iterator();
                after = fetched.next;
            } catch (WaybillException e) {
                throw new WaybillException.Unchecked(e);
            }
        }
        return page.hasNext();
    }

    @Override
    public Map.Entry<String, StoredRecord> next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return page.next();
    }
}

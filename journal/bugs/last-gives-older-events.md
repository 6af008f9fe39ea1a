# last-gives-older-events

**State.** Fixed.

**Found by** an independent test of the protocols, after 1.0.0.

**How it showed.** A history has 1,500 events of 1 KiB, and a program asks for the newest 1,000; or it has 30 of 60 KiB, and it asks for 20. A page
ends at 512 KiB, and for `last` it is the NEWEST events that are cut off. Go's Last and the others' newest return that page as
"the newest events", so its final event, which a program takes for the latest, is an old one. Only `next` hints at it.

**Cause**, by the lines of 1.0.0. internal/engine/owner/history.go:36 picks the first position by count alone, and storage/store/history.go:108 cuts the page at its new end.
client/feed.go:12, client.py:80, client.ts:97 and Client.java:84 return that one page.

**Fix.** All four libraries read on by the page's cursor, until they have as many events as were asked for, or the last.

**Cost.** A request for each further page. Over plain HTTP, a page for `last` still ends at its size, with `next`.

**Test.** `newest-of-large-events` in `clients/conformance`.

# java-feed-repeats-for-ever

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A Java consumer starts a feed with the cursor "", as docs/clients/feeds.md says ("" the first time) and as Go, Python
and TypeScript allow. It saves each page's cursor with its effects. Java sends "cursor=", which a node takes for no
cursor, so the page has none, Page.cursor is "" again, and the same events are given for ever. There is no fault.

**Cause**, by the lines of 1.0.0. clients/java/src/main/java/com/parcelwise/waybill/Client.java:90 maps only null to "new". "cursor=" is no cursor to a node, so the page has none, and Page.java:36 (optString) turns that into "" again.
The conformance suite hides it: its driver does the mapping itself (clients/conformance/drivers/Driver.java:51).

**Fix.** The empty cursor means the start, and a page without a cursor is no answer. The suite's driver had mended that argument, and now passes it on.

**Cost.** None.

**Test.** `feed` in `clients/conformance`.

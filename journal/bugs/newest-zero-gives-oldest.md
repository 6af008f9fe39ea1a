# newest-zero-gives-oldest

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A program asks for the events that it has not seen: newest(key, field, length - seen). When there are none, the count is 0. The Java, Python
and TypeScript libraries send last=0, which a node takes for no "last", and so they return the history's OLDEST hundred events as its newest.

**Cause**, by the lines of 1.0.0. last=0 is no `last` to a node. clients/python/waybill/client.py:82; clients/java/.../Client.java:85; clients/typescript/src/client.ts:98. Go guards against it (client/feed.go:13).

**Fix.** A count of 0 gives an empty page, and a negative one an error.

**Cost.** None.

**Test.** `other-operations` in `clients/conformance`.

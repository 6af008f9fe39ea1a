# foreign-json-taken-for-an-answer

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** For one second a gateway in front of the cluster answers by itself, with JSON of its own: either 200 {"status":"maintenance"}, or
404 {"error":"not_found","reason":"no route"}. The libraries take any JSON object with the status 200, and any that has a "reason", for a node's.
- get says that a record which holds 4000 is empty, or was never written, and history says that it has no events.
- Java's awaitEvents loses its cursor, and gives the feed again from its first event.
- An outbox takes that for the time, stamps a write with a seq from 1970, and settles it as invalid. It never applies.

**Cause**, by the lines of 1.0.0. The test for "came from a node" passes any 200 object, and any object with "reason": transport.py:89; Transport.java:130; transport.ts:120.
new_id does not check that it got a time (client.py:106-107; Client.java:108-110; client.ts:60-62). A page without a cursor is not refused (Client.java:95; client.py:89; client.ts:107).

**Fix.** Each kind of answer must have [what only a node's has](../../clients/conformance/rules/libraries.md#2-truth), and anything else counts as silence. A header would have been simpler, but 1.0.0's nodes send none, and a proxy may drop it.

**Cost.** Every page is asked for with a cursor.

**Test.** `gateway-answers` in `clients/conformance`.

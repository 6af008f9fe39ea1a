# client-stays-on-stuck-node

**State.** Fixed.

**Found by** an independent test of the clients, after 1.0.0.

**How it showed.** One node's volume stalls, with its log on it. The node answers every call with `TIMED_OUT`, and the Java, Python and TypeScript clients that were on it get no write through, though the other nodes serve.

**Cause.** They left a node only for `NO_OWNER`, `NOT_SERVING` or silence, as the retry page said.

**Fix.** They leave it for `TIMED_OUT` too. The page now says so for any client without pings.

**Cost.** A handshake every 4 s for a client whose shard has no majority.

**Test.** `stuck-node` in `clients/conformance`.

# lapsed-token-expires-queued-write

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A scanner's token has lapsed. Only then is a write put in its outbox. A good token comes later than outcomes are kept (a weekend, with
the default of 24 h; 25 s here, with --keep-outcomes 10s). "A refused token settles nothing", and a write without an id "can wait for
any length of time". But the node's refusal of GET /v1/time carries `now`, which the libraries take as a fresh time. So at its next
try the outbox skips that request, and gives the write an id that no node will accept. By the time one does, the id is too old
to look up: the write ends as expired, "may have applied", and never applies.

**Cause**, by the lines of 1.0.0. The 401 for GET /v1/time carries `now`, and every answer feeds the clock, before the cause is looked at (transport.py:44; Transport.java:70; transport.ts:66).
The outbox tries again 250 ms later, finds the clock fresh, skips the request (client.py:105; Client.java:107; client.ts:59), and saves an id that no node will accept.

**Fix.** The time in a refusal of the token is not taken. A queued write gets its id only after its shard has answered a look-up under its name, which a token that may only read, or is another's, does not pass either.

**Cost.** A round trip for each queued write.

**Test.** `outbox-refused-token` in `clients/conformance`.

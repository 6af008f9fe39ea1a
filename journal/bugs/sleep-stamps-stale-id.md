# sleep-stamps-stale-id

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** An outbox asks for the time, to give its first write an id. The device falls asleep (SIGSTOP) with the answer in its socket, and wakes
later than outcomes are kept (a weekend by default; 8 s here). The write has no id yet, so it "can wait for any length of time". The clocks' comments,
and docs/clients/retries.md, name this very case, but the sample's age is checked only before the request, and not after it. So the
write is stamped with the time from before the sleep, is expired at its first send, and is settled as "may have applied". It never applies.

**Cause**, by the lines of 1.0.0. Freshness is tested only before the request, with `if` and not a loop: clients/python/waybill/client.py:105-107; clients/java/.../Client.java:107-110; clients/typescript/src/client.ts:59-62. The comments in clock.py:30 and ClusterClock.java:40 name this very case.

**Fix.** The time's age is checked after it has come, and again once the id is on disk. If it is old the time is asked for again, and twice as long is allowed, so that a slow link gets through. The JVM's steady clock stops in a sleep, so Java also looks at the wall clock for that.

**Cost.** On a link with a round trip of over a second, a request or two more for each write.

**Test.** `outbox-sleeps` in `clients/conformance`. No test suspends a machine.

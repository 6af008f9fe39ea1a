# one-measurement-keeps-a-client-abroad

**State.** Fixed.

**Found by** a crowded run of CI, where `python/goes-home` failed with "it stays far away".

**How it showed.** We ran that case 14 times at once on two cores, beside bursts of busy loops, and printed each measurement. It failed in 26 runs of 148.
In one, home and the two nodes that are 80 ms away were measured at 257, 256 and 225 ms. The client settled at the third, and measured nothing again.

**Cause.** One survey decided for about an hour, in a client that was still starting, or just as its region returned. Reading showed two more ways to stay abroad in Java, Python and TypeScript, and tests bore them out:

- If each of a survey's probes was lost, the client took that for a gateway that passes on none, and waited for 10 minutes.
- If the connection in use broke during a survey, its choice was dropped, and the next survey was an hour away.

The suite's proxy made it worse. Unlike a node, it did not repeat `Waybill-Request` to a probe. So Python's library opened a connection for each, and timed a handshake too.

**Fix.** A distance is the least that three surveys have found, and only the third failure is put down to a gateway. A survey whose choice is dropped is followed by another. The proxy repeats the header.
Under the same load the case then passed in all of 70 runs.

Go's library also believed one slow visit for an hour. Unless its own zone is under 9 ms away, it now visits each other zone a second time, at leisure.

**Cost.** A client with no node within 3 ms makes three handshakes an hour with each address, where it made one. Slowness that lasts through all three surveys, which is about 6 s in a new client, still misleads it.
One in Go makes two with each other zone. In an overload a few clients within one data centre do so too, as their own node seems far. The simulator's hard scenarios and its share of the sweep still keep their limits.

If a zone dies before its second measurement, each Go client that is 9 ms or more from its node dials it about every 20 s.

**Test.** `goes-home-that-was-slow`, `goes-home-after-lost-probes` and `goes-home-after-a-break` in the conformance suite. Each failed in all three libraries, with the mended proxy.
For Go, `TestOneSlowVisitDoesNotKeepAScannerAbroad` in `client/session`. There we have not shown the bug on real nodes.

# woken-owner-floods-its-heir

**State.** Fixed, but for streams on systems other than Linux. 1.3.0 has it too. No answer was wrong.

**Found by** an independent test of the store.

**How it showed.** A hot shard's owner was paused for 20 s, and its heir carried 45,000 writes a second calmly. When the old owner woke, writes waited 5 to 8 s.

**Cause.** The woken node's sockets held requests from clients that had hung up long before. It read them all, and forwarded them. Their ids were the oldest, so the heir admitted them first, and searched its store for each of 30,000.
The node also forwarded the calls that it had held when it was paused, though their deadlines had passed.

The simulator's port has always dropped what a closed connection had unread, so it showed nothing.

**Fix.** For a second after a pause, the port closes a stream unread if its client has hung up. It does so at any time for a stream that an overload has kept waiting (`server/poller_linux.go`).
In that second a request over HTTP or gRPC waits 250 ms for the hang-up or the cancel that may lie behind it, and is then dropped (`server/pause.go`). No call is forwarded after its deadline (`route/forward.go`), and calls that have waited as long for their first round are refused (`node/inbox.go`).

The streams that were already waiting for a turn at first still let 5,000 to 11,000 requests through, as one poll brings only 1,024 hang-ups. A woken poller now takes them all before it reads.
We also tried closing every stream unread at its hang-up. But a client that sends a write and closes at once has always had it applied, so that stays.

**Cost.** After a pause of half a second or more, requests over HTTP and gRPC take 250 ms longer for one second. A client that has closed only its sending side gets `UNKNOWN` then.

**Results.** On a crowded machine the longest wait was 0.7 to 0.8 s, where it had been 8 s. Of 1,000 writes over HTTP and 1,000 over gRPC whose clients left during a pause, all had been applied, and now none was.
Before the inbox was mended, one run still forwarded 18,000 and waited 5.5 s. The inbox is the likely cause, but that run kept no metrics.

**What is left.** About 1,100 old requests still got through in the one run that we measured last. That is one pass of the poller, and we did not find which. A cancel that the woken node takes over 250 ms to read comes too late. After a network cut, the kernels of clients that have gone may deliver their old requests, and the node can't tell those from new ones.

**Tests.** `TestAStreamWhoseClientHasGivenUpIsNotRead` and `TestAWokenNodeDropsTheRequestsOfClientsThatHaveGone` in `server`, `TestAWokenOwnerForwardsNoCallThatIsPastItsDeadline` in `route`, and `TestCallsThatLayThroughAPauseReachNoRound` in `node`.

# dropped-refusals-stall-a-failover

**State.** Fixed. 1.3.0 has it too. No answer was wrong.

**Found by** an independent test of the store.

**How it showed.** 900 hub servers sent one counter 50,000 writes a second, and its owner was paused. The heir served after a second, and then stood half idle for three. Writes waited 5.7 s.

**Cause.** The stranded calls reach the heir in a burst, and it refuses thousands for want of memory. Each refusal could stop its client's writes to that shard for 4 s, in two ways.

1. Refusals that did not fit half of a packet's section were dropped. The forwarding node then kept the call until its deadline, and its pongs told the client not to send it again.
2. A refusal that did arrive asked for a pause of up to 4 s. That was the queue's length over what the node had lately finished, and a new owner has finished nothing.

The tester found the first. With only that mended, writes still waited 7 to 8 s on a crowded machine.

**Fix.** A refusal that does not fit goes in a later packet (`route/owed.go`). Prepares and deliveries are forwarded as calls, so this holds for them too.
A refusal asks for no longer a pause than calls have been queueing, or 100 ms if that is more (`retryAfter` in `admission/queue.go`).

**Cost.** A refusal that waits takes about 150 bytes, for 4 s at most. At the start of an overload, a refused call comes back a few times more.

**Tests.** `TestEachRefusalOfABurstComesInALaterPacket` in `route`, and `TestARefusalAsksForNoLongerAPauseThanCallsHaveBeenQueueing` in `admission`.

**Results.** The longest waits of three runs on a crowded machine were 2.4, 1.5 and 2.3 s, where 2 s are promised. A quiet machine has yet to show whether that promise holds at this rate.

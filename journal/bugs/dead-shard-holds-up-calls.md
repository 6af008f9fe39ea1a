# dead-shard-holds-up-calls

**State.** Fixed.

**Found by** an independent test of the clients.

**How.** In Java, Python and TypeScript, a direct write to a shard that had no majority held up its client's later writes until its deadline, whatever their shards.

**Cause.** A client has one write in flight, and promises that its writes apply in the order of the calls, across shards too.

**Fix.** Such a write can't be passed, as it might then apply after a later one. But it can end, as it would at its deadline.
After 3 s of `NO_OWNER`, a call that has others behind it makes a short look-up of its own key, and of theirs. If its shard is silent and one of theirs serves, it ends: as unknown if it has left, and else as not sent. The writes to its key that wait end unsent.
For the next minute each call makes that look-up before it leaves. A call that holds up nobody, or whose followers could not go either, waits as before.

**Cost.** With concurrent calls, a write to a dead shard can end before its deadline, with the cause `NO_OWNER` if it is unknown. The first holds up the others for 5 to 10 s, and each further dead shard for a quarter of a second, once in 10 s. So writes that hold others up can be refused for 10 s after their shard is back, or was only slow.
A call that comes while a lone one is out waits for that attempt, 4 s at most. In that minute a write takes two more round trips. It needs nodes that name the shard, which 1.0.0's don't.

**Test.** The conformance cases `dead-shard-holds-no-call`, now on a real dead shard and with deadlines of an hour, and `outage-ends-no-call`.

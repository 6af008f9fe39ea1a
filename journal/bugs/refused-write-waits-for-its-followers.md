# refused-write-waits-for-its-followers

**State.** Fixed.

**Found by** an independent test of the clients. It was caused by the fix of [full-queue-stops-go-client](full-queue-stops-go-client.md), and is in no release.

**How it showed.** A Go client kept 600 writes open to a shard whose queue of follow-ups was now full and now not. It got a third as much done as before, and its writes to other shards waited 1.4 s.

**Cause.** The write that got `QUEUE_FULL` or `RESTORING` gave up its place, and the next of its lane took that. All places were then held by writes that waited for it at the node. So it was not resent until they had got `WAITING`.

**Fix.** A refused write keeps its place for its next attempt, for as long as the write behind it is out (`client/session/sideline.go`). To let it go without a place would have passed `MaxInFlight`.

**Cost.** If the refusal lasts, that one place comes free with those of the writes behind it, up to 1.4 s later.

**Test.** `TestARefusedWriteIsResentWhileThoseBehindItAreOut` in `client`. `TestRefusalsThatComeAndGoNeitherLoseNorAddPlaces` guards the count of places.

# feed-beside-silent-ones

**State.** Fixed. No release has it. It was shown only with a proxy: we know no way to make real nodes silent for some keys alone.

**Found by** an independent check of the conformance case `dead-feeds`, which had required this before [polls had a bound](polled-feeds-starve-writes.md).

**How it showed.** A Java, Python or TypeScript client was refused one connection, and followed 12 feeds whose requests got no answer at all. Another feed heard each event 10 to 20 s late. No event is lost, and Go's feeds share one stream.

**Cause.** Polls have 4 places, and a silent one kept its place for 10 s. Only a node's answer took a feed out of the polls, so this recurred at each turn.

**Tried.** In Python, a poll that timed out marked its feed, as `NO_OWNER` does. The three delays went from 19, 20 and 10 s to 19, 1 and 1 s: each feed must first time out.
It would also have sent the sound feeds of a paused node to queue for the places to wait in.

**Fix.** A poll gets a second, or four times what the last answer took. A feed whose poll was cut short queues for one of 2 patient places among the 4, where it gets the usual time.
It waits there only twice as long as it has been silent, and then polls briefly again. So a feed that was late once is not left behind the silent ones, and those poll ever more rarely.
A node now lets go of a poll whose client has hung up. Otherwise those of dead shards would keep the token's connections.

**Cost.** Each brief poll of a silent feed still delays the others by half a second, and costs a connection. A polled feed whose answer takes over a second, as in a failover, may hear of an event some seconds later.
None of this applies until a node has refused a connection. A client that closes its sending side, and reads by a cursor with no wait, gets `TIMED_OUT` if the answer takes over a second.

**Test.** The conformance cases `feed-beside-silent-ones` and `slow-polls`, and `TestAPollWhoseClientHasHungUpFreesItsConnection`.
`TestNeitherAFeedNorAReadWaitsForSilentFeeds` allows a read and an event 5 s. So it runs one library at a time, in the quiet stage `waits` of `.ci/run --all`.

# feed-beside-silent-ones

**State.** Open. No release has it. It was shown only with a proxy: we know no way to make real nodes silent for some keys alone.

**Found by** an independent check of the conformance case `dead-feeds`, which had required this before [polls had a bound](polled-feeds-starve-writes.md).

**How it showed.** A Java, Python or TypeScript client was refused one connection, and followed 12 feeds whose requests got no answer at all. Another feed heard each event 10 to 20 s late. No event is lost, and Go's feeds share one stream.

**Cause.** Polls have 4 places, and a silent one keeps its place for 10 s. Only a node's answer takes a feed out of the polls, so this recurs at each turn, where [dead shards](many-dead-shards-silence-live-feeds.md) delay the others once.

**Tried.** In Python, a poll that timed out marked its feed, as `NO_OWNER` does. The three delays went from 19, 20 and 10 s to 19, 1 and 1 s, so the case still failed: each feed must first time out.
That was not kept. By reading, it would also mark the sound feeds of a node that is paused, which is an ordinary fault. Those would then queue for the places to wait in, for up to 10 s more, where they now go on at the next node.
To end the first delay too, all 13 feeds need a connection at once. A token has 16, of which reads, a write and the outbox need 8.

**Test.** `test/known/feed-beside-silent-ones`, which is expected to fail. It runs a case in the conformance suite.

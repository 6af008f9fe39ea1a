# moved-read-loses-its-turn

**State.** Fixed. No release has it.

**Found by** `TestReadsFindThatTheirShardIsBackBesideOneThatIsNot`, which failed now and then.

**How it showed.** A Go client with one connection had many reads waiting for a dead shard. Its reads of another, which was back, timed out for 45 s.

**Cause.** That shard's turn came just as the client moved to another node. The attempt was cut short, and yet the shard went to the end of [the line](dead-reads-starve-go-writes.md).

**Fix.** A shard whose attempt ends with its connection goes to the head of the line, behind only the calls whose shard is back (`closeLink` in `client/session/links.go`).
At first it tied with those, and an independent test saw writes wait 40 s behind 2,000 reads after a cut. That is mended, but has no test of its own.

**Cost.** None that we know of.

**Test.** That test, unchanged. With `-race`, 5 of about 2,600 runs failed without the fix, and none of 4,000 with it.

# backup-pass-never-ends

**State.** Fixed. No release had it.

**Found by** an independent test of [the fix for a silent zone](backup-waits-for-a-silent-zone.md), first by reading.

**How it showed.** One follower was dark, and one request to a shard's owner failed. A continuous backup then made no further cut, and printed nothing, although every shard served. One node that went dark while shards changed hands was enough.

**Cause.** A pass went on while any of a shard's nodes was overdue, and asked the dark one again whenever its request ended. Only the next pass would have asked the owner again.

**Fix.** A pass stops asking the other replicas again once its patience has passed, and only waits for the requests that are open (`backup/ask.go`).

**Cost.** None.

**Test.** `TestAPassEndsAlthoughAFollowerIsAlwaysOverdue`, with a silent follower and with a slow one.

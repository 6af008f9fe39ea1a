# go-client-waits-for-its-own-seq

**State.** Open. No release has it.

**Found by** an independent test of the fix of [cut-after-a-small-leap](cut-after-a-small-leap.md), which caused it.

**How it showed.** Five nodes lost power for 45 s, and three came back, one on a slow clock. A Go client that had made an id just before then waited 44 s with a new write to any shard.
Likewise a client that takes `seq` from a clock that is 20 s fast waits 20 s, in a cluster of twelve with one node down.

**Cause.** While two nodes are unheard, an owner holds a `seq` that is ahead (`owner/early.go`). The library still takes a minute ahead to be accepted, and keeps its identity (`session/stamper.go`).

**Fix.** None has been tried yet. The library could take a new identity once an owner says `CLOCK_AHEAD` for over 10 s.

**Test.** `test/known/go-client-waits-for-its-own-seq`, which is expected to fail.

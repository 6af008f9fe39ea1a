# word-outlives-its-disk

**State.** Fixed. Nothing was lost.

**Found by** the simulator's seed 6000000000024000758.

**How it showed.** n2 was in doubt, and a copy's disk on n4 had told it of a longer log. The operator did without n4, and started it on an empty disk at once. n2 stayed unready for as long as the shard was idle.

**Cause.** Such a word lapsed only while its node was not live, and n4 was live again before n2 had weighed it anew.

**Fix.** It lapses unless the node is live on the disk that gave it (`shard/inquiry.go`).

**Cost.** None.

**Test.** `TestSeedsThatJudgedADiskWrongly` in `internal/verify/sim`.

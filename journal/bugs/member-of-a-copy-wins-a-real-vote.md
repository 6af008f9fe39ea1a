# member-of-a-copy-wins-a-real-vote

**State.** Fixed, unless the real replica has missed a move: see [copy-meets-only-new-disks](copy-meets-only-new-disks.md).

**Found by** the simulator's seed 6000000000022004745.

**How it showed.** A shard is on n1, n2 and n3. A copy of the cluster does without n1, and moves the shard from n3 to n4. The real n4 has been stopped since the copy, and that of the copy comes back.
It and the real n1 are a majority of the copy's voters, and n1 voted for it. It then **refused an id that had applied**. In a story with a longer log, its snapshot **replaced n1's replica**.

**Cause.** Neither disk had run in the other's history, so neither had a mark against the other. n4 had skipped nobody, as it had joined later.
Raft lets a replica vote for any candidate, and take its snapshot. Appends that seem to fit were dropped, but not on the fast path, where a real leader had won the same term.

**Fix.** A member that a replica's log does not list is a **stranger**. It is heard only once one of the listed members has told of later members, or too few of those are left to be a majority (`shard/stranger.go`).
The fast path skips that check only for its own leader.

**Cost.** A replica that has missed a move drops the new member's first message. If it was cut off during the move, one old voter is gone and the other is down, it waits for that one or for `do-without`, as a restarted one did already.
A write pays one more comparison for each message.

**Test.** `stranger_test.go` in `internal/verify/sim`, and the planted bugs `fork-of-a-stranger-overwrites-a-real-replica` and `fork-of-a-stranger-takes-the-fast-path`.

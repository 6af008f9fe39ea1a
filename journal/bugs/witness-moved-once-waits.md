# witness-moved-once-waits

**State.** Fixed by [ancestry](../ancestry.md). 1.1.0 has it, and the paragraphs up to The last fix tell of that version.

**Found by** an independent test of the fix of [copy-of-a-stopped-node-condemns-sound-ones](copy-of-a-stopped-node-condemns-sound-ones.md). It came with earlier rules for copied disks, and 1.0.0 serves.

**How it showed.** n3 is away, n2's volume is snapshotted, and n2 restarts. n1's directory is moved with `cp -a`, and n1 starts. All lose power, and n2 comes back on the snapshot. All three run, and nothing serves.
`status` advised `do-without` for two nodes that are up, and **to take that advice lost an acknowledged write** in one run of five.

**Cause.** n1 alone remembers n2's lost run, and has itself run on copied files since. A rehearsed copy looks the same, so n2 neither believes nor heeds it (`liveness/witness.go`).
`status` knew only who was waited for, and `do-without` took any such node for absent. So n2 could go on without n1, and elect an old log with n3.

**Fix.** A node's report names its accuser, and says whether each node that it waits for is live to it. `status` names the accusation. It does not advise `do-without` for a node that is up
but is ignored, is cut off or takes no part, and the command refuses that (`admin/dowithout.go`). A node that is up and heard can still be done without, as an empty or a damaged disk needs.

**Cost.** A node that runs on a wrong or a stalled disk must be stopped before `do-without`. One that is only starting, or has only just stopped, is refused for a moment.

**What is left.** The wait. A run on copied files counts against n1 even if its disk never left doubt. To pass over such a run was considered, and not built: replicas leave doubt one by one,
so a rehearsal with some of the nodes may have taken writes on such a disk. It would take a note on disk before any replica goes on.
The advice for a witness that is paused or down was [mended later](do-without-gives-up-a-paused-witness.md).
`/readyz` and `node list` had each node's own words, which could offer the command that was then refused. The list now has those of `status` in that case, and `/readyz`, which can't know, says to ask `status` first (`TestNodeListOffersNoDoingWithoutANodeThatRuns`).

**Way out.** Start the rolled-back node on an empty disk, and keep its directory. `status` then advises `do-without` for that node alone, which loses nothing.

**The last fix.** The witness's trail has all that the old disk took part in, so that is behind, whatever the witness has run on.

**Test.** `TestOldDiskIsSeenOnlyByADirectoryThatWasMoved` in `internal/verify/sim`.

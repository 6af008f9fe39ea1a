# stopped-nodes-export-and-back-up

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes to rival maps, after 1.0.0.

**How it showed.** Two old machines that a real recovery gave up run again, reach the survivor, and dispute its map. They refused reads, but `export` and `backup` with their address succeeded, without an acknowledged write.
Theirs was then the newest cut in the backup's place, so a plain `restore` lost that write.

**Cause.** A dispute stops a node by passing its map off to the core as retired, and a retired cluster is meant to be backed up: two such nodes heed each other, and elect an owner. Of the requests that move data, only that of `shard recover` asked about a dispute.

**Fix.** That check is now where all of them begin (`transfer.run` in `internal/node/feed.go`).

**Cost.** A node that disputes a rehearsal's map has sound data, but gives no backup until `waybill catalog decide rehearsal`. The verbs take its refusal for an outage, and try for two minutes before they fail.

**Test.** `givesNoCopy` in `test`, which every test that decides a dispute calls, such as `TestOldMachinesStopServingOnceTheyReachTheSurvivor`.

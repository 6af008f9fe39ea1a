# sound-backup-mixes-two-histories

**State.** Fixed.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** While two of five nodes are down, one shard has no owner, so --follow saves the other shards' logs and completes no cut.
The operator stops the rest, copies their disks, goes on, and later puts the copies back and starts all five.
The backup notices, and takes new images. But it keeps the log of the undone history, with the same generation and indexes, and a
restore lays that over the new images. `verify` says sound; the restored history has holes, and a read of it makes the node fail.

**Cause.** A restore chose runs of log by generation and index alone. After disks are put back, the series has two runs for one index, and the undone one comes first.
No ownerless shard is needed if only some shards go back: the others' old images keep the undone runs in the plan.

**Fix.** An image names the place in the series' log from which runs are its own (`Stamp` and `Skip`), and `archive/replay.go` reads none before that. It also holds each run to the shard time
that the shard has got to, so two histories fail as broken. `verify` does that from every image, where it used to follow only the latest cut. A backup of 1.0.0 has no `Skip`: its undone runs are passed over
where their times give them away, and otherwise it is refused.

Three more ways to the same mixture, which were read in the code, are closed. A cursor had no checksum between its image and its first run. It could follow a new leader's empty entry, which is the same in any history.
And nothing tied a renewed image to the log that was being followed, which now must pass through its index at its time.

**Cost.** None. The layout is that of 1.0.0, with one more field in a manifest.

**Test.** `TestFollowingKeepsAnUndoneHistoryOutOfLaterCuts` in `test`, and those in `archive/replay_test.go`. The checksum of an image and the empty entry have no test of their own.

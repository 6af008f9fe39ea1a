# sound-backup-mixes-two-histories

**State.** Open.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** While two of five nodes are down, one shard has no owner, so --follow saves the other shards' logs and completes no cut.
The operator stops the rest, copies their disks, goes on, and later puts the copies back and starts all five.
The backup notices, and takes new images. But it keeps the log of the undone history, with the same generation and indexes, and a
restore lays that over the new images. `verify` says sound; the restored history has holes, and a read of it makes the node fail.

**Cause**, by the lines of 1.0.0. when a log breaks off, internal/control/backup/log.go:152 (`got.Gone`) resets the shard, but the runs of the undone history stay in `t.next.Log`, in objects whose stamp is the last cut, which is also the
new image's stamp (images.go:78). archive/plan.go:142 (`Replay`) picks runs by generation and index only. So it lays the undone entries I+1..N over the new image at I, and passes over the true ones at those indexes.
A run does not carry `Follows`, and nothing ties it to its image, so neither verify nor restore can notice.
shard is needed, and every restore is wrong until the next daily copy.

**Fix.** None has been tried yet.

**Test.** `test/known/sound-backup-mixes-two-histories`, which is expected to fail.

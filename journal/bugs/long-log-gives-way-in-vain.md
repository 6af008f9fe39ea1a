# long-log-gives-way-in-vain

**State.** Fixed.

**Found by** an independent review of the code, and a test of what that suspected.

**How it showed.** A disk lacked 20 MB of the long log's reserve. The log deleted all its 163 MB, which freed 2, and a consumer lost its place.

**Cause.** A volume's texts are [a hard link to an event file](../borrowed-texts.md), which the store keeps until it merges it. The log counted that file as freed, found the same lack at its next look, and went on.
`GiveWay` counted in the same way, and a node's report had those files twice in its stored bytes.

**Fix.** A file with another name counts as freeing nothing (`longlog/room.go`). For the disk's sake, the oldest volumes go only if some run of them frees an eighth of its size.
Volumes that stay get their successor, or the log would have a gap. The limits of age and of `--retained-log` are as before. The report counts each file once.

Once the disk has under 16 MiB beyond three times the next volume, all volumes go, however little they free. A checkpoint that meets a full disk stops the node, which is worse than a lost place.

**Cost.** The log may take some of its own reserve, by at most an eighth of its size. While the disk is short, each checkpoint looks up the files of the volumes that the store still shares.

**Tests.** `room_test.go` in `longlog`.

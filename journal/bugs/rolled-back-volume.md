# rolled-back-volume

**State.** Fixed.

**Found by** an independent test of disks, after 1.0.0.

**How it showed.** One node's volume is rolled back to a snapshot while the other holder of a write is down. The write is lost in silence.
The third node was either stopped, or is an old owner that was only paused.

**Cause**, by the lines of 1.0.0. A restart is trusted unless a peer remembers a mark against it, and waits for no absent peer (engine/shard/restart.go).

**Fix.** A start is trusted only if the disk lives up to a mark in its machine's memory. After any other, each replica waits for all other voters: [old-disks.md](../old-disks.md#the-rule).
The shard could also stall for good once the holder returned, with two histories. Those no longer arise from one disk.

**Cost.** While one node is down, a reboot of another stops the shards that they share. See [the design](../old-disks.md#what-it-costs).

**Test.** `TestVolumeIsRolledBackWhileTheOtherHolderIsDown` in `test`. In `internal/verify/sim`: `TestDiskGoesBackAtAReboot`, `TestDiskGoesBackWhileItsMachineStaysUp`,
`TestDiskGoesBackToAnOwnerThatWasPaused`, and the planted bugs `reboot-*`.

# unlisted-long-log-keeps-its-room

**State.** Fixed.

**Found by** an independent test of [the ballast](../ballast.md).

**How it showed.** A node was killed while it copied a long log. With its disk full and its ballast gone, it then waited for room beside 48 MB of its own litter. The test had made the volume that large by hand.
That may be why `TestLongLogGivesWayOnADiskThatIsTooFullToStartOn` once failed, which is not proven.
Without the fix, a form of that test that kills the node as soon as a volume shows failed once in 32 runs: the node waited for room.
The test itself first waits until the node is ready, and has not been seen to fail again.

**Cause.** `GiveWay` freed only what the manifest listed. Litter went when the long log opened, which comes after the store has needed room.

**Fix.** `GiveWay` first deletes the volumes that the manifest does not list, which is all of them if it is lost (`longlog/trim.go`). Opening the log would delete them too.

**Cost.** A start on a tight disk lists two folders.

**Test.** `TestUnlistedVolumesGiveWayFirst` in `storage/longlog`.

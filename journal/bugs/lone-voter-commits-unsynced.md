# lone-voter-commits-unsynced

**State.** Fixed.

**Found by** the simulator, before 1.0.0. A review of that fix found that it only hid the cause.

**How it showed.** A shard with one voter, as after a restore, applied an entry that its own disk did not hold yet.

**Cause.** A leader that leaves the fast path starts the library, which takes the whole log to be synced. So peers' messages are held until it is.
`SnapshotInstalled` gave the library an acknowledgement past that hold. 1.0.0 kept a lone voter with learners off the fast path instead.

**Fix.** That acknowledgement is held like any other (`consensus/steer.go`), and the special case is gone. No other message that is made up for the library can commit anything.

**Cost.** A move may wait for one more sync.

**Test.** `TestLoneVoterCommitsNothingUnsyncedWhenASnapshotIsInstalled` in `internal/engine/consensus`, which now demands that the voter is on the fast path.

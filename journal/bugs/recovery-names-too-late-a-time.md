# recovery-names-too-late-a-time

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** An owner was paused under load. The other two replicas took over, acknowledged a write, and later lost their disks. The owner woke, and was the survivor.
`shard recover` said that writes from some time on might be missing, but the lost write had been acknowledged over a second before that time.

**Cause.** The command named the time of the survivor's last entry. A woken owner can log entries with the present time before it learns that it is deposed.

**Fix.** It names the time of the last entry that is known to have committed (`Loss.MissingFrom`). Every lost write follows that entry in the shard's true log, so none is earlier.

**Cost.** The time may be earlier than it need be, by the age of the writes in doubt.

**Test.** `TestARecoveryNamesTheTimeOfAnEntryThatCommitted` in `internal/control/backup`.

# drop-in-doubt-loses-known-write

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes to recovery, after 1.0.0.

**How it showed.** An owner acknowledges a write, and its process restarts on a machine that stays up. The other disks are lost. `shard recover` listed the write as in doubt, and `--drop-in-doubt` gave it up.

**Cause.** Every entry that no survivor had applied counted as in doubt. But a commit is logged only with the next entry, so a process that restarts has not applied its last.

**Fix.** A leader notes how far it has committed in its machine's memory, beside the node's mark, before any answer leaves (`identity.Lead`). A recovery takes that word for every surviving log that
ends in that term or a later one (`shard.Surest`). Those entries are not listed, and the flag keeps them. After a reboot the note is gone, and they are in doubt.

**Cost.** A store to memory for each entry that a leader applies.

**Test.** `TestRecoveryKeepsWhatItsOwnerAnsweredLast` in `test`, and `TestAFormerLeadersWordSettlesOnlyLogsThatAgreeWithIt` in `internal/engine/shard`.
The simulator checks at each recovery that what is not in doubt has committed, which catches the planted bug `recovery-doubts-nothing-of-an-owners`.

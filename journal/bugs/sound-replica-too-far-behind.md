# sound-replica-too-far-behind

**State.** Open. The shard stops, and a forced recovery gives up writes that the damaged copies still have.

**Found by** reading the design for mending [holes](../holes.md).

**How it shows.** Two copies of a shard are damaged. The third is sound, but has been away for longer than their long logs reach. It mends neither. `shard recover` starts from it, and says from when writes may be missing.

**Cause.** A damaged replica completes an older snapshot from its own long log (`AppliedSince` in `core/mend.go`), and has no other source for those entries.

**To try.** If the damaged copy lacks only events, fill in just those from the sound one.

**Test.** `test/known/sound-replica-too-far-behind` is expected to fail. It deletes the long logs, in place of waiting for them to move on.

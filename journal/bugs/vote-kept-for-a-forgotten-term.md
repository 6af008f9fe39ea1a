# vote-kept-for-a-forgotten-term

**State.** Fixed.

**Found by** an independent reading of the fix of [slow-syncs-pass-ten-seconds](slow-syncs-pass-ten-seconds.md). No release had it.

**How it showed.** It did not. By the code, a voter that came back on an old disk could vote again in that term, which nobody remembered, and two leaders could win it.

**Cause.** A candidate kept every vote that came before its own was synced, also one for a term that it had forgotten in a crash.

**Fix.** Such a vote is dropped.

**Cost.** None.

**Test.** `TestAVoteForAForgottenTermIsNeverCounted` in `internal/engine/consensus`, which checks only that rule.

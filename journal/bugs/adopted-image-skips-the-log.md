# adopted-image-skips-the-log

**State.** Fixed. No release has it.

**Found by** `TestFollowingWorkersLeaveNoGapWhenOneDies`, once in CI and then in 3 of 16 runs on starved cores.

**How it showed.** A worker of `backup --follow` took over the cuts. `verify` then said that one shard's log broke off, which spoilt the cuts up to that shard's next image.

**Cause.** An image says how many objects of the log to pass over: those that its leader had saved, and not yet listed. The next leader adopted the image with that count, and so passed over objects of its own.

**Fix.** An adopted renewal passes over none (`backup/offers.go`).

**Test.** `TestAnImageThatAnEarlierLeaderRenewedSkipsNoneOfThisOnesLog` in `internal/control/backup`.

# new-voter-has-no-statement

**State.** Fixed.

**Found by** the simulator, once it ran the real balancer and rebooted machines at the steps of a repair.

**How it showed.** A shard with a dead voter was moved from one running node to another. The new member rebooted at about the moment of its promotion. It waited for the dead voter, and the shard waited for it.

**Cause.** A replica makes no statement amid a change of members, and the promotion followed the copy at once.

**Fix.** A learner states as soon as it can. If an absent voter stays in the shard, the owner promotes the learner only once that has answered, and has run for 0.6 s since (`shard/move.go`).

**Cost.** Such a move takes about 0.7 s longer. An ordinary rebuild does not, as its dead voter leaves. The wait is timed, so a learner whose sync or whose links are slower than that can still be promoted too early. `status` then warns.

**Test.** `TestMachinesRebootThroughoutADrainBesideADeadOne` in `internal/verify/sim`.

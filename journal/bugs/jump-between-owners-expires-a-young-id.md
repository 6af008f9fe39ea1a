# jump-between-owners-expires-a-young-id

**State.** Fixed. Version 1.3.0 has it.

**Found by** `TestClockSteps` in the simulator, when a change to elections drew its timings anew.

**How it showed.** The wall clocks were stepped forward by an hour, and the nodes restarted one by one. A retry inside its window then got `EXPIRED`, with its result in `original`. Nothing was doubled.
Of 200 timings of that story, 6 showed the bug in 1.3.0 and 7 before the fix. The test plays only 24.

**Cause.** The horizon counts an outage, but not a jump of the time that a running owner has seen. The restart of the old owner gave the new time a majority, and the jump came during the election.
The new owner counted jumps only from the start of its ownership, so the shard's next entry took the hour for an outage.

**Fix.** A node remembers its latest jump, and when that was. A new owner counts the jump if it came after the shard's last entry and the entry's time lacks it (`unloggedJumps` in `owner/times.go`).
The second condition keeps a follower that jumped a moment later than its owner from counting the same jump again. All 200 timings now pass.

**Several jumps.** At first only the last jump between two ownerships was counted. A node now keeps its last 16, and the oldest of those stands for any earlier ones (`clock/jumps.go`).
A new owner adds them up from the latest back, for as long as the entry's time lacks them. It also counts one from the 4 s before it got the entry, as it may have jumped before the old owner did. That case has no story of its own.

**A new owner that started on the new time** saw no jump. From format 10 on it sees one [by its machine's boot clock](cold-start-on-fast-clocks.md).

**Left.** If that machine has rebooted, the id gets `EXPIRED` with its result. Where another replica has run throughout, we have no proof that this must be so, as its vote could tell of the jump.
We did not build that. The restart that elects the owner is also what makes the time jump, so the vote can leave before its sender has jumped.

**Test.** `TestClockSteps` fails without the fix, in its timing 7, which needs `-tags thorough`. `TestSeveralJumpsBetweenOwnersAgeNoId` has two jumps.

# early-clock-expires-young-write

**State.** Fixed in format 9, but for a remnant. An earlier fix was built and undone, as it doubled writes.

**Found by** an independent test of the clients.

**How it showed.** A cluster had once been recovered by force. A device opened its outbox by a clock that was 30 days behind, had that put right, and queued a write offline. At its next start, seconds later, the write ended as `EXPIRED`, unsent.

**Cause.** All four libraries read the wall clock only at the opening. So the write looked older than the recovery and all outcomes, and [such a one is given up](lost-claim-doubles-a-follow-up.md).

**Built, and undone: to set the clock ages no write.** In [this patch](../runs/outbox-dates-writes-anew.patch) the driver read the wall clock before each step, and each write went by the reading that made it youngest.
At a step forward, this opening's writes were saved with new dates. That mended the case above. An independent test then found three bugs that it had brought:

- **A JVM's sleep doubled writes, with all clocks right.** The JVM can't tell a sleep from a step forward, so its writes did not age while it was suspended. A copy of its file sent them, a recovery lost the claims, and the JVM woke and applied them again.
- **A clock that was ahead for 3 s doubled writes.** The new dates stayed in the file. A backup of it passed for young after such a recovery.
- **A step of 2 s stopped an outbox on a full disk, with no recovery.** The new dates of 12,000 writes went into one commit, for which no room is kept, and nothing is sent until a commit succeeds. That showed in Python, Java and TypeScript.

It also still lost the write if the outbox was closed just after the step, if the program had restarted before it, or if a JVM's clock went ahead over an earlier opening's write.
A write that is given up says so, and one that applies twice does not, so the old bug is the lesser.

**Built, and left out: this opening's writes age by elapsed time.** [This patch](../runs/outbox-ages-by-elapsed-time.patch) has it for all four libraries, and changes nothing.
A write's date is the opening's epoch plus the elapsed time, so within one opening the epoch already cancels out. It is the next opening that gives the write up, and that has only the date. The write still ended as `EXPIRED`.

**Two histories.** Outcomes are kept for a day. In both, the device opens by a clock that says day 0, which then steps to day 30. It queues a write offline, and is switched off.
The claims' shard is recovered on day 10. On day 30 the file is opened by a right clock.

1. The clock was behind, and the step put it right. The put was on day 30, and the write was never sent. It should apply.
2. The clock was right, and the step was wrong. The put was on day 0, and the file is a backup. The original sent the write on day 9, and the recovery lost its claim. It must not apply.

The files and all readings of the device's clocks are the same. The cluster has neither a claim nor an outcome in either, and a counter does not say who added to it.
So any rule that sends the first doubles the second. That goes for reading the wall clock at each put too.

**A second look,** by reasoning alone, found no way round those two histories. But they cover less than the bug, and two fixes are left to try:

| The proof needs | Otherwise | What that takes |
|---|---|---|
| a device that is switched off between the put and the next opening | Its boot clock has the write's true age. The script's case is such a one, as only the program restarts. | The boot's id and clock in each queued write: a new format of the file, in four libraries. |
| an outcome that is gone by the time of the recovery | Each shard could then make a [roll](revoked-token-expires-queued-write.md) of all streams. That would show for good which had sent anything, and no age would be needed. | A new kind of record, with an entry for each stream in each shard, and a new answer to a search. |

**Fix.** The second of those was built, as [the stream table](../stream-table.md). A shard now knows for good whether a stream has sent anything, so the two histories differ: in the second, the table has the original's write.
For a while, a write was also never taken to be older than the latest cluster time that its file had heard. [That doubled writes](fast-time-hides-a-sent-write.md) if the time had been fast, and was undone.

**What is left.** The wall clock still decides if the opening that queued the write had not heard from a node since the recovery, and the table can't speak either.
That is so in format 8, for a stream of 1.3.0, and if the write's floor is from before the upgrade. A write whose opening had not heard from a node has no floor, and for it a folded stream of the same name, or a table that began with an upgrade, is enough.
The two histories above hold there unchanged, as the cluster has nothing of the original's write that it could tell from another's.
`TestTwinHistoriesLookTheSame` plays both histories in the model of format 10, with a folded stream, and finds that the outbox is told the same in each, byte for byte. So only a table that never folds could end that case, at a row for nearly every scan, for ever.
The boot clock would still spare a device that was not switched off between the put and the next opening. That was not built.

**Test.** The case "stream tables need no clock" of `lostclaim_test.go` in `client/outbox`, `TestASearchNeedsNoAgeOnceOutcomesAreGone` in `internal/engine/owner`,
and the story `clock-behind-after-a-recovery`. The script that showed the bug with Python's library passed in format 9, and still failed in format 8.
`test/known/early-clock-expires-young-write` shows the bug in format 8.

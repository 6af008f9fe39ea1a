# undone-write-passes-a-later-one

**State.** Fixed in all four libraries, but for the cases under "What is left". Versions 1.3.0 and 1.4.0 have the bug.

**Found by** an independent test of the outboxes. The release's own check had met it with seed 508, and [its checker was then changed to allow it](../runs/promises-1.4.0.md).

**How it showed.** A scanner queued a write that set a parcel to "out", and its file was backed up. The write applied, and a restore of the cluster undid it. The scanner started again, and set the parcel to "delivered".
The file was then put back, and sent "out" again. The delivered parcel was "out".

**Cause.** The restore had dropped the write's claim too, so the old file won it again. Its search looks only at the write's own stream and shard, and each opening draws a new stream.
Nothing in the cluster tied the later write to the earlier one.

The model did not see it for two reasons. It compared a write only with those that were still unsettled at its put. And it excused any order once a file had been copied and the cluster had gone back.

**Fix.** The file remembers its last 16 streams that have had a result, each with the highest number that has ended. Under each new lineage, and before it sends any write, it adds a *farewell* to each stream's record.
That is a claim which says which of the stream's writes have ended. An older copy must win a claim on the same record before it gives a write an id, so it meets the farewell, and ends those writes as expired.
A write whose id still has a result gets that result. A farewell names only writes that have had a result in some copy of the file, so it can't expire an unsent one.

The nodes need no change. Older libraries pass over the file's new text, and take a farewell for a claim of no writes.

| Other design, weighed by reasoning | Why not |
|---|---|
| Cancel a fresh id of each earlier stream in the write's own shard. | It shares the later write's fate. But it takes a call for each stream and shard, misses writes that share only a part, and can expire the unsent writes of another copy. |
| The owner takes any later stream of the device's name for a sign. | Two outboxes of one name, or a file's own earlier opening, would expire sound backlogs. |
| One record for the file, with the highest number that has ended. | A restored file gives its numbers out again, so its new writes would expire. |

**The figures.** The model now compares each write with all that its file had before it, and has three mixes with `putback`. This counts the seeds with a write out of order, in 500 seeds of each of 27 mixes.

| | Seeds | Of those, none of the cases below |
|---|--:|--:|
| Before | 257 | at least 193 |
| With farewells | 6 | 0 |

A first version made no farewell while the greeting called the token read-only. Seed 156 of `copy late sleep undo` sent writes all the same, so a new token now only restarts the count of failed calls.

**Cost.** After a restore or a recovery, each device makes up to 16 claims of about 150 bytes, and reads their records, before its next write leaves. That takes a few round trips.
A farewell that fails eight times, or whose shard is stuck, holds the writes no longer. An undone write of a restored file used to be sent again if no later write shared its shard. It now ends as expired once the device has been back.
In daily use there is no new call. Each commit with a result saves a text of 30 to 350 bytes.

**A second fix, for a farewell that can't be made.** A farewell was given up if its shard was down or eight calls had failed, and the later write then left with nothing before it. Now the file first cancels a new id of that stream in the write's own shard,
[as it does behind a fence](restore-uses-up-the-farewells.md). The model's check no longer passes over that case.

Its cost is one round trip for each such stream and shard, until the next opening. Slightly more unsent writes expire in the model, too. These are the mixes whose counts rose in the test's 300 seeds, and one other fell from 72 to 68:

| Mix | 300 seeds, before | After | 6,000 seeds, before | After |
|---|--:|--:|--:|--:|
| `copy late sleep recover restore relapse` | 159 | 175 | 2,742 | 2,766 |
| `copy late sleep recover restore tables relapse` | 108 | 124 | 2,346 | 2,378 |
| The same with `dates unaware` | 38 | 40 | 1,473 | 1,473 |
| `late sleep cancel undo` | 59 | 65 | 1,211 | 1,227 |

So the fix failed the bounds of `expired_test.go`, which were set anew for it. Each added call changes the rest of its seed, and in the three seeds that make up the large rises no cancel was near the writes that expired.
Before that we tried a variant which cancelled only if a node had called the shard down, and tried the farewell again each minute. It kept within those four bounds, and exceeded two others.

We first dropped the check's exception for a shard that is down altogether. Seed 2045 of the first two mixes then showed the second case below in a new form, so the exception stays for an older copy that has searched already.
Beyond the 300 seeds that are played, the check still meets that case: in 3,000 seeds of each mix it fails at seed 936 of `copy late sleep forget restore old`, at 1216 of the mix with `forget`, `setback` and `dates`, and at 2767 of those with `tables fast`.
In each, both copies run at once and the claims' shard has been down.

## What is left

Before the second fix, the model met the first four cases in 36 of 81,000 seeds, and its check passes over them. The fifth is from reasoning.

1. A recovery loses the farewell after the later write has applied, and the device does not come back to make it again. `test/known/undone-write-passes-a-later-one` shows that. Or the farewell could not be made, and the two writes share a shard only by a part.
2. Both copies run at once. The older one claims its ids before the newer one makes its farewell, or searches before the cancel.
3. Two writes share a shard only by a part. A recovery undoes the earlier one alone, after both have applied, and the newer file never comes back.
4. A library without farewells queued the write, or runs either copy. A device that was renamed since counts as such.
5. More than 16 later openings had results between the backup and the device's return.

**Tried for the second case: a cancel if the record shows another copy's claim for an ended write.** [This patch](../runs/cancel-after-a-rivals-claim.patch) is for Go's machine as it was before it had any such cancel.
It passed the order check in 300 seeds of each mix without that exception, for two writes of one home and two streams. It failed it at seed 874 of a mix with `putback`, where a recovery had lost the other copy's claim.
It also expired an unsent write of the copy that was ahead, at seed 109 of a mix with `relapse`. So it was not kept.

The fourth case has two histories, by reasoning. A later write under another stream of the device's name is in the shard, and the record has no farewell. Either an older library sent it from this file, or another outbox of that name did.
Nothing links two streams to one file, and in the second history the write is unsent and must apply. Nothing was tried for the first, the third and the fifth.

## Tests

The stories `undone-and-passed`, `farewell-spares-the-unsent`, `farewell-to-a-dead-shard` and `cancel-for-a-dead-shards-farewell`, and `checkOrderAcrossCopies` in the random test. The conformance case `outbox-undone-and-passed` plays the scanner's story on real nodes in each language.

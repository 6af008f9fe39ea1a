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

## A second fix, for a farewell that can't be made

A farewell was given up if its shard was down or eight calls had failed, and the later write then left with nothing before it. To wait would let one dead shard stop every write.
Now the file first cancels a new id of that stream in the write's own shard, [as it does behind a fence](restore-uses-up-the-farewells.md).

**It was first undone.** Four mixes exceeded their bounds on unsent writes that expire: 159 became 175, 108 became 124, 38 became 40 and 59 became 65. We raised the bounds, an independent reader judged that a weaker test, and the fix was taken out.
A variant that cancelled only if a node had called the shard down kept within those four bounds, and exceeded two others.

**Why the counts rose.** We played each seed without the fix, with it, and with a cancel that names another stream and so is no sign of anything. These are the unsent writes that expired, in all 44 mixes:

| Dice | Seeds of each mix | No cancel | A cancel that is no sign | The fix |
|---|--:|--:|--:|--:|
| One stream | 300 | 2,998 | 3,034 | 3,034 |
| One stream | 1,000 | 10,003 | 10,048 | 10,067 |
| Unlinked | 300 | 2,511 | 2,515 | 2,517 |
| Unlinked | 1,000 | 8,941 | 8,947 | 8,954 |

So the sign caused none of the rise that failed the test. The model drew its faults and its lost messages from one stream of dice, and a call more changed all later faults of its seed.
The bounds are now for *unlinked* dice, with which each turn's fault and each kind of call have streams of their own. They are the exact counts of the machine without this fix.

**Its cost.** Nothing in daily use. After a restore or a recovery, while a farewell can't be made, the first write to each shard waits one round trip for each such stream, of 16 at most.
In the model about 0.2% more unsent writes expire, in two ways. The test counts each apart, with an exact bound of its own. So its limits were loosened for this fix, by six writes in all: from 2,511 to 2,517.

- An *older* copy of the file makes the cancel, and a newer copy is opened later. Its unsent writes of that stream and shard take the cancel for a sign, as in the story `cancel-misleads-a-newer-copy`.
  The older copy can't know of them, as the stream's record is out of reach. And a search does not tell which record it has found, so the newer copy can't tell the cancel from a write of its own.
- A write has its id and waits for the cancel when a further disaster comes. Without the wait it would have been sent, with whatever end.

Either way the program is told that the write has expired. The wrong order was silent.

## What is left

The model's check passes over the first three cases, and over writes that an older library queued. The fifth is from reasoning.

1. A recovery loses the farewell after the later write has applied, and the device does not come back to make it again. `test/known/undone-write-passes-a-later-one` shows that. Or the farewell could not be made, and the two writes share a shard only by a part.
2. Both copies run at once. The older one claims its ids before the newer one makes its farewell, or searches before the cancel.
3. Two writes share a shard only by a part. A recovery undoes the earlier one alone, after both have applied, and the newer file never comes back.
4. A library without farewells queued the write, or runs either copy. A device that was renamed since counts as such.
5. More than 16 later openings had results between the backup and the device's return.
6. The farewell could not be made, and the write's floor is from a fast time that was set back. The search begins above the cancel.

The check's exceptions are narrower than these cases, so it meets them beyond the 300 seeds that are played. In 3,000 seeds of each mix, with both kinds of dice, these fail:

| Seed | Mix | Case |
|--:|---|---|
| 1813 | The one with `parts` and `fences` | 1. The farewell was lost on its way, just after its shard had opened. |
| 2767, and 2878 unlinked | Those with `restore` and `fast` | 2. The older copy's own writes had raised its floor above the later write. |
| 815 unlinked | `copy late sleep recover tables setback`, also with `dates` | 6 |

That run also found [first-result-skips-a-farewell](first-result-skips-a-farewell.md), which is fixed.

**Tried for the second case: a cancel if the record shows another copy's claim for an ended write.** [This patch](../runs/cancel-after-a-rivals-claim.patch) is for Go's machine as it was before it had any such cancel.
It passed the order check in 300 seeds of each mix without that exception, for two writes of one home and two streams. It failed it at seed 874 of a mix with `putback`, where a recovery had lost the other copy's claim.
It also expired an unsent write of the copy that was ahead, at seed 109 of a mix with `relapse`. So it was not kept.

The fourth case has two histories, by reasoning. A later write under another stream of the device's name is in the shard, and the record has no farewell. Either an older library sent it from this file, or another outbox of that name did.
Nothing links two streams to one file, and in the second history the write is unsent and must apply. Nothing was tried for the other cases.

## Tests

The stories `undone-and-passed`, `farewell-spares-the-unsent`, `farewell-to-a-dead-shard`, `farewell-by-the-next-opening` and `cancel-for-a-dead-shards-farewell`, and `checkOrderAcrossCopies` in the random test. The conformance case `outbox-undone-and-passed` plays the scanner's story on real nodes in each language.

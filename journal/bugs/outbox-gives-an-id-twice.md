# outbox-gives-an-id-twice

**State.** Fixed. Version 1.3.0 has the bug, also in the asynchronous writes of Java, Python and TypeScript.

**Found by** the outbox's random test, once its nodes could tell a fast time. A few of 60,000 seeds showed it.

**How it showed.** A node told a time that was 50 s fast. The outbox made ids from that time, and the shards recorded them, as they allow a minute.
When the time was right again, the outbox went back to it. So its ids passed through the same microseconds twice, and a later write could get an earlier write's id.
A node refuses that write as `ID_REUSED`. But if the two writes are equal, as two collections of $40 are, the second is told `APPLIED` and changes nothing.
The model's times are round, which makes this far more likely there. A real device must hit the very microsecond of an earlier id in that shard.

**Cause.** A plain write takes a new identity when time steps back. The outbox kept its stream.

**Fix.** New writes now start another stream when the time steps back. A write that is already queued stays above [its floor](../outbox-floors.md), if a shard could still hold that id.

**Test.** The story `time-passes-an-id-again`, whose transcript all four libraries follow, and seed 4381 in `TestSeedsThatOnceFailed`.

## After a restore

The random test found three more ways to the same wrong answer, once a restore could set the shards' time back. Each needs a claim while an earlier id is up to a minute and a half ahead of the time.
The claim then took the very next ids, so they were no longer a matter of chance.

| Who else had those ids | Fix |
|---|---|
| The same writes, as void ids. A claim stayed above a floor that was so far ahead, but not above a void id. | One bound serves both (`aboveID`). |
| Writes further back in the queue, as void ids that are looked up again after a restore | A claim stays above every id that its stream's queued writes have had (`unusedSeq`). |
| Writes that another copy of the file had claimed from the same floor | A claim that must pass an earlier id leaps by up to a second, which it takes from the time. |

The last is again a matter of chance: two runs of ids must meet within that second. The seeds 5604, 658, 15151 and 19099 in `TestSeedsThatOnceFailed` failed without these fixes, and the story `void-id-just-ahead` holds all four libraries to them.

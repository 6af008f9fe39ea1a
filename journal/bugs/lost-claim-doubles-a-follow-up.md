# lost-claim-doubles-a-follow-up

**State.** Fixed in format 9, but for a remnant. In format 8 the fix rests on the device's wall clock once outcomes are gone. Version 1.1.0 has the bug.

**Found by** [an independent test of the outboxes](../runs/outboxes.md).

**How it showed.** An outbox's file was copied. The original claimed an id for a write and sent it, and the write's follow-up was done in another shard.
A forced recovery then lost both the claim and the write. The copy sent the write under a new id, and the follow-up was done again.
The write itself is in its record once, but behind those that the original has made since.

**Cause.** The copy looked for the write only in its own shard, where nothing was left. It can't ask for a trace, as it does not know the id.
The target's mark sums up numbers and terms, and names no client. So a van whose write was lost looked like one that had been offline while another's was.

**The options.**

| | What decided it |
|---|---|
| Any follow-up that has lost its write counts as a sign | Tried. The total stayed right, but a new outbox that was first opened *after* the recovery had its write ended as `EXPIRED`. One that starts offline knows no time, and so has no floor. |
| After a recovery, each target reads the ids from its long log | It costs nothing until then. But owners don't read that log, a change does not name its source, and the ids may be millions. Not built. |
| The outbox copies its claim into each target's shard | A record for each, another round trip for each batch, and a rule in four libraries. Not built. |
| **The target notes each follow-up under its client and source** | Chosen. The libraries need no change. |

**Fix.** A recovered source keeps a list of the targets in which a follow-up has outlived its write, and passes each search on to those. If one has a note of that stream above the floor, the write ends as `EXPIRED`.
On six real nodes, ten of 20 backed-up vans sent 40 writes each before a recovery lost one shard of two. Opening the backups doubled 42 follow-ups before the fix, and none after. All writes of the other ten applied.

**Cost.** One more completion record for each follow-up to another shard. A write without one costs nothing more.
With a follow-up on every write, at 6,000 a second on a crowded machine, the nodes took 162, 159 and 181 µs a write, against 156, 154 and 147.
After a recovery, a search in that shard waits until every shard has once given its mark, and then while one on the list is dead. That ends with `--keep-outcomes`.

**Once the note is gone,** as it is when outcomes are, these look the same again:

1. Van A sent its write, and the follow-up was done. A recovery lost the claim and the write, and A's backup was put back.
2. All that befell van B, with an equal write. A was offline throughout.

We had concluded that nothing could be done, which assumed that B's write must be sent. The outbox now says in both that nobody knows, and it does so too where only the claim was lost. Three facts keep that to the writes which are in doubt:

| Fact | From |
|---|---|
| The search could have found nothing below some time. | The answer's `keptFrom`: the latest of the shard's own and of those of the targets that were asked. A target forgets first, as its source's outage does not count. |
| The shard of the stream's claims was recovered at some time. | The answer's `claimsLost`. A recovery's generation counts minutes, so the map dates it for good, also in format 5 and through a restore. |
| The write is older than both. | Its floor, or its age. A put without an id notes the wall clock. The first option above failed for want of that. |

**Cost of that.** A sound backlog ends as `EXPIRED` if it is older than `--keep-outcomes` and its claims' shard was recovered meanwhile. Keeping the outcomes of the lost span for ever would spare it, but the store drops them by time alone.

**Wrong or missing ages.** A write of format 5 has no age, and goes by its floor. With no floor either, it counts as young.
Two cases can't be told from their twins, as only the device was there at the put:

- The clock was set back, or the write is of format 5 and has no floor. The write looks like one that was queued later, and is sent.
- The clock was behind at the put, and was put right before the next opening. The write looks like one that was queued before an old recovery of its claims' shard, and ends as `EXPIRED`.

**Built, and undone: an unknown age counts as old.** A put that was yet to come by the device's clock was taken to be of any age, and a write of format 5 without a floor took its file's time of modification.
An independent review of the libraries led to what that costs. A sound file's unsent write ended as `EXPIRED` if the clock went back by over a window and its claims' shard had ever been recovered, even long before the put.
So did one of format 5 whose file's time was before both a recovery and all outcomes. Allowing a day for the window would still lose the writes of a device whose clock starts again at 1970.
A clock goes back far more often than an old backup meets a lost claim, so all four libraries do again what 1f5343d6 did. Such a backup sends its write a second time.

**A second look,** by reasoning alone, found that no rule of the outbox can tell those twins apart. But the cluster could, if it kept each stream's highest noted id from a recovery's lost span for good.

**Fix in format 9.** [The stream table](../stream-table.md) keeps that id for all streams, for their writes and for their follow-ups, whenever the recovery comes. A search finds the sign by any clock, and a sound backlog is sent however old it is.
If the stream's row has been folded, a write counts as found if its floor, or else the last time that its file had heard, is below the fold.

**What is left.** A backup whose write looks young by a wrong clock is still sent again if the table can't speak: for a stream of 1.3.0, for a write that was sent before the upgrade,
and for a file that had never heard from a node and whose stream has been folded. The twins above hold there unchanged.
`TestTwinHistoriesLookTheSame` plays both histories in the model of format 10, with a folded stream, and finds that the outbox is told the same in each, byte for byte. The map's dates don't help, as the one date that is missing is that of the put.

**Test.** `TestASearchFindsTheFollowUpOfALostWrite` in `internal/engine/owner`, the conformance case `outbox-lost-claim-forgotten`, `lostclaim_test.go` in `client/outbox`, which has real nodes with outcomes kept and forgotten,
and the stories `lost-claim-and-write`, `lost-claim-long-ago`, `clock-set-back-after-a-recovery`, `format-5-through-a-recovery`, `offline-for-long` and `queued-after-a-recovery`.
Format 9 has `TestASearchFindsALostWritesFollowUpOnceItsNoteIsGone`, the third case of `lostclaim_test.go`, and the story `lost-claim-on-a-clock-set-back`.
`test/known/lost-claim-doubles-a-follow-up` shows the bug in format 8.

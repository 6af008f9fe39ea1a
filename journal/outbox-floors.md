# An outbox's floor is a recorded id

After a recovery, an outbox searches a write's shard for any id of its stream above the write's *floor*. The floor was a time, and [a fast time hid a sent write](bugs/fast-time-hides-a-sent-write.md).
The floor is now the last id that this shard has recorded for the stream. In the model, 25 of 60,000 seeds with fast times gave a wrong answer before, and none does now.

## The problem

A floor has two duties. It must be at or above the file's own earlier records, or a recovery would expire a sound backlog. And it must be below any id that a copy of the file may give the write.
A time meets the first duty by itself. It meets the second only while no node tells a wrong time. Each bug of this kind had got a patch: an earlier opening's time was kept apart, and an id that was far ahead was replaced by the present time.

## The rule

**The file keeps only ids that a shard has recorded.** The shard itself then enforces the second duty, because it refuses any lower id of that stream.

- An opening has a floor for each shard that it has written to. A write that ends passes its id to the next write of its stream in that shard, unless the id never arrived.
- The file's `heard` is the highest recorded id in any shard. It bounds a write's age, and starts [the second search](stream-table.md#what-the-libraries-do). A recorded id may be a minute ahead, so the age allows for that.
- Every put notes the device's wall clock. A write that was saved with its id used to take its age from that id. That id [still limits how young the clock can make it](bugs/void-id-looks-young.md).

Both patches are gone, and one function passes a floor on where two did. One distinction stays: an opening that has heard from no node does not take a write's age from `heard`, as a restore may have set the time back unseen.
The streams of 1.3.0 also keep their old rule, by which any id is a floor. [Without that, their backlogs expired](bugs/half-sent-backlog-expires.md).

## The figures

The random test now has nodes that tell a time which is 20 s, 50 s or 10 minutes fast. Its check was too lenient to see the bug: it excused a double if *any* search of that stream and shard had found nothing.
It now excuses one only if the write was not in the shard at the time of the search. Each row has 20,000 seeds in each of three mixes, with about 1.1 million writes in all.

| | Seeds with a wrong answer | Unsent writes that ended as `EXPIRED` |
|---|--:|--:|
| The floor is a time | 25 | 28,052 |
| The floor is a recorded id | 9 | 26,627 |
| Also a new stream when time steps back, and a minute's allowance in the age | 0 | 26,473 |

The nine seeds that the rule alone left led to [a second bug](bugs/outbox-gives-an-id-twice.md), and to the allowance. Most expired writes are from the mixes that forget outcomes.
In the six mixes without fast times, the rule changed their number by 2 in 13,673 (3,000 seeds each).

## What it costs

- A write that has an id is saved once more if an earlier write of its shard ends before it. That is at most one row for each shard in a commit.
- A write can be saved from a slow device clock only by a recorded id, and no longer by a greeting. So it ends as `EXPIRED` if its clock makes it look older than all outcomes, its file has had no write recorded within that time, the claims' shard is recovered, and no stream table can speak.
  The file can't tell that case from a right clock and a fast greeting.
- A stream's first write to a shard has no floor. If that shard and the claims' shard are both recovered, an old follow-up of the same stream from another shard can pass for a sign of it. That takes an opening which has run for longer than outcomes are kept.

## A floor that a restore has dropped

A restore can drop the floor's record and set the time back below it. The write then gets an id below its floor.
This section and the next describe two fixes in the owner which [the floor's lineage](#a-floor-keeps-its-lineage) has replaced. The changes to the libraries remain.

**The owner notes a floor that lies in the future,** in format 9. A restore changes the lineage, so a copy of the file that has the floor searches before it gives such an id.
No record can be that far ahead, so the search itself shows the owner what has happened. Before it answers, the owner logs a note with the lowest seq that can still apply.
The note precedes the write in the same log, and so outlasts any recovery or restore that the write does. The stream table keeps it after the outcomes are gone.

A later search of that stream starts at the noted seq, if its own floor has no record and the stream's claims may have been lost since. No request or answer has a new field.
A search costs one more read of the store in a cluster that has had a recovery, and nothing more in any other.

The libraries have one addition. A write that is evaluated below its floor becomes the floor of the writes behind it, or they would take it for a sign.

The random test has two new mixes, in which the shards run 100 s to 30 days fast until a restore. Each row has 10,000 seeds of both, with about 775,000 writes.

| | Seeds with a wrong answer | Unsent writes that ended as `EXPIRED` |
|---|--:|--:|
| Before | 59 | 4,367 |
| The owner's note | 6 | 5,362 |
| Also lower floors | 1 | 4,618 |
| Also ids that keep clear of earlier ones | 0 | 4,600 |

With all of these, 40,000 seeds of each mix gave no wrong answer. The last row mends [a second bug](bugs/outbox-gives-an-id-twice.md#after-a-restore), which the new mixes found. We weighed these other fixes by reasoning:

| Fix | Why not |
|---|---|
| Give no write an id below its floor. | After such a restore a sound backlog waits for as long as the time was fast, or ends as `EXPIRED`, with no backup and no recovery. |
| Ask for the stream's highest id, and take any but the floor for a sign. | Every ordinary recovery drops some floors, and would then expire the writes behind them. |
| The same, but only for an id that is later than the put by the device's clock. | A floor that an earlier write of the backlog has left is later than the put too. Each floor would need its own date. |
| Move the write to a second stream, whose name follows from the first. | Each search takes two look-ups, and the claims need an event that 1.3.0 would misread. |
| The owner searches from the cluster's restore whenever a later floor has no record. | That needs no note. But it can't tell what dropped the floor, so in a cluster that was ever restored each ordinary recovery would expire backlogs. A second restore would also hide the write again. |

## A floor that an older copy lacks

A copy of the file from before the fast time has no floor in the future. If that copy sends the write after the restore, nothing is noted, and the newer copy's search misses the write.

So the owner also uses the last row of the table above, narrowed to where it can tell what dropped the floor. **A floor that has no record, and is later than the restore and than every recovery of its shard, can only be from a fast time.**
The search then begins at the restore's fence, if the stream's claims may have been lost since. An ordinary recovery drops only floors that are earlier than itself, and so expires no more backlogs than before. Nothing new is stored or sent.

There is one price. An id that ended as `EXPIRED` becomes a floor even if it never arrived. In a restored cluster whose claims were recovered later, the writes behind such an id can now end as `EXPIRED` too. That is from reasoning.

## A floor keeps its lineage

Both fixes had the owner guess, from a floor's value alone, what had dropped its record. So each left [cases](bugs/fast-time-hides-a-sent-write.md) in which a fast floor looked like an ordinary one. The file knows what the owner lacked.

**A floor holds only in a history that has its record. In any other, it falls to the time at which its lineage ended.** A copy of the file can have given a lower id only after that time.

1. The file keeps the lineage of each floor's id, in a field that 1.3.0 passes over.
2. If a search finds no sign, and the lineage has changed, the outbox looks the floor's id up under that lineage. Nodes of 1.3.0 take this request too.
3. The answer's `keptFrom` says where the search must begin. The owner names a lower place only if the shard lacks the floor, and a recovery may have lost claims *after* the floor's lineage ended. So a single restore or recovery lowers nothing.
4. The outbox lowers its floors, and searches again. That is an ordinary search, so it also asks for follow-ups and heeds a folded stream.

The owner's note, its row in the stream table and its second kind of search are gone. Nodes store nothing for the rule, so it holds in format 8 too.
A lower search can only end a write as `EXPIRED`. It never gives a write another's result, and neither does the look-up of the floor, of whose answer only `keptFrom` is read.

The map gives the date (`Map.Left`). That is the fence of a restore, or the minute of a recovery. Recoveries within a minute share the first one's date. The map has no date after two restores, after a restore of a cluster that was ever recovered, or if a recovery's date lies in the future.
The floor then falls to the cluster's restore, or to nothing, and the stream's earlier writes pass for signs. That is the price. If claims were lost only before a restore, two kinds of floor still hold: that of a stream which began after the loss, and one from the restored cluster's source whose lineage has a recovery.
The second exception and the shared date came after [an independent test](bugs/lowered-floor-expires-a-backlog.md), and after the table below was measured. The model's 3,000 seeds of each mix still pass.

The random test has three new mixes, `relapse`, in which an older copy sends after a step back, and up to four more recoveries and restores follow. Each mix had 3,000 seeds.

| Mixes | Writes | Seeds with a wrong answer, before | After | Unsent writes that ended as `EXPIRED`, before | After |
|---|--:|--:|--:|--:|--:|
| The three with `relapse` | 248,000 | 93 | 0 | 3,750 | 6,781 |
| The two with `setback` | 232,000 | 0 | 0 | 1,416 | 2,545 |
| The eight others with recoveries | 680,000 | 0 | 0 | 17,434 | 18,908 |

So the price is 0.2% of the writes in the last row. Those mixes have several disasters within seconds, where the map has no dates. A search after a change of lineage also takes one more look-up for each shard that has a floor.
If the floor was dropped by a recovery, a node of 1.3.0 answers that look-up only once every shard has an owner.

| Other design | Why not |
|---|---|
| Send the floor's lineage in the search itself. | It saves a look-up, but nodes of 1.3.0 refuse a new field. |
| Use the write's own lineage, which the file has already. | A write that was queued offline has none, and its floor may be of a later one. |
| Take a fold for a sign when there is no date. | After some months most names have folded streams, so a restore of a cluster that was ever recovered would expire most backlogs. The device's clock decides there. |
| Record each backup's lineage, and each recovery's time, in the map. | It would give exact dates and need no exception. It had to wait for [format 10](#exact-dates). |

## Exact dates

Format 10 has the last row of that table. A recovery's step in the map has its cluster time. A backup's manifest has the cluster's lineage and all the restores and recoveries that led to it, and a restore keeps that in its map (`cluster.Past`).
The owner then needs one rule and no exception. **A floor that its shard lacks falls only if the claims' shard was recovered after the disaster that ended the floor's lineage. It falls to the earliest time of any disaster between the two.**
A recovery's time is taken a second early, as nodes' clocks differ. The libraries need no change, so those of 1.4.0 gain as well.

- Where a date is missing, because a recovery or a backup was made below format 10, the earlier rule decides. It also does for a lineage that the map can't place.
- A lineage that began after the backup ended with the restore. One of a restore that was given up counts as ended by the first restore in the list, as nothing says which backup it came from.
- A manifest may name a recovery that came after its cut, which only lowers floors further. It must lack none, so it says nothing if the node that was asked lags behind the cut.

The rule was first tried in the model. The model now keeps a real map, and asks the nodes' own code. Each mix with stream tables and recoveries is played in both formats, with 300 seeds.

| Mixes | Writes | Unsent writes that ended as `EXPIRED`, in format 9 | In format 10 |
|---|--:|--:|--:|
| Six with right clocks | 54,000 | 139 | 85 |
| Five with fast times | 46,000 | 444 | 242 |

With 3,000 seeds of these mixes, and of two in which recoveries are made while the time is fast, no seed gave a wrong answer. `expired_test.go` bounds each mix's count, so a fix that gives up more writes fails it.

- **It does not end all expiry of unsent writes.** With one device, right clocks and no late message, 34 of 105,570 writes still expire. We read three of the twelve seeds. In two, the write's id was saved but not yet sent when its shard was recovered, and the file can't know that no copy left.
  In the third, a recovery came within a second of the floor, which no operator can do.
- **A wrong guess.** We first began every search a little before its disaster. Below a restore's fence an id counts as foreign, so the search saw no follow-up, and the story `floor-above-a-follow-up` sent its write again. Only a recovery's time may have such a margin.
- **Weighed: count only disasters of the write's own shard.** That would lower fewer floors. But the owner is also asked about an id from another shard, which bounds a write's age, and can't tell the two apart.

It costs about 60 bytes for each disaster and 5 for each recovered shard, in each manifest and in a restored cluster's map.

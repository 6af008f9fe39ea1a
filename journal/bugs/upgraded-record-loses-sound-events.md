# upgraded-record-loses-sound-events

**State.** Open: 1.0.0 does the damage, and the events stay lost. No read passes over them in silence any more.

**Verdict** of [the independent check](../proofs.md). The two histories hold once the outcomes of the lost events' writes have gone, which in 1.0.0 is after a day.
Before that the proof has a gap. A completion record has no key, but its fingerprint is a hash of the key and all the operations, and its answer has the positions.
So a tool could prove whose a loose text is, if it can guess the rest of that write. It can guess a write that only appends, but in general not one that also sets other fields.

**That salvage was tried,** with [this patch](../runs/salvage-by-fingerprint.patch), which applies to 322975a8. Real nodes of 1.0.0 damaged four histories, and the trial then searched one node's store.
For each loose text it guessed that the write only appended, or first added up to 10,000 to a counter whose name it was told.

| The writes whose events were lost | Missing events | Proved |
|---|--:|--:|
| Only appended | 11 | 10 |
| Added to a counter, and appended | 11 | 10 |
| Added with a bound, and appended | 11 | 0 |
| Set a field to free text, and appended | 5 | 0 |

The eleventh event's write had also set two fields, so no history came back whole. The trial only counts, and puts nothing back.
It was not made part of the conversion. The search has to be told the shapes of an application's writes, and here took about 400,000 guesses for each gap among 42 loose texts.
And it helps only a cluster that leaves 1.0.0 within a day of the damage. Whoever has such a store can start from the patch.

**Found by** an independent test of the fix of [upgraded-record-fails-every-node](upgraded-record-fails-every-node.md).

**How it showed.** In a history of over 32 events, 1.0.0 [lost a write](same-size-patch-is-lost.md) and gave its position out again after a checkpoint. All three replicas then lacked 30 other acknowledged events.
After the upgrade, `from=33` answered `TRIMMED`, and `last=50` gave one event with no sign of a gap.

**Cause.** A stretch of late events is listed under its last position. The new stretch ended where the lost write's did, and 1.0.0's checkpoint put it in that one's place. So went the other events of that stretch:
those that came between the same two checkpoints, up to about 4 KiB. Every replica does that if it has a checkpoint between the two appends, which is usual. The silence was ours: a read that named no position took any gap for a lost trim.

**Tried.** Pebble keeps a replaced value until it compacts the key. A trial read all the tables at the start, and added such values to their keys. That brought the events back on all three replicas of an idle cluster.
But where two other long histories had taken writes for two minutes before the upgrade, no replica had the value any more. It was not kept: it would help only a store that is all but idle, and it could bring back stretches whose texts were purged.
The texts themselves stay in their pack, but bear only their write's id, and a completion record has no key. To give them to a history would be a guess, which might show one parcel's events as another's. Two stores in which a loose text was this history's, or another's with the same gap, have the same bytes. So no fix is left.

**Fix** of the silence. Every read that would begin in a gap, and `last` if it meets one, gets `TRIMMED` with the position at which the history goes on (`gapRefusal`). Any other page ends before the gap, and names it as `next`.
A backup from before the second append has the events.

**Cost.** Nothing tells such a gap from a lost trim. So a history that has only lost a trim now refuses reads without a position too, also in the console, until it is trimmed up to the position in the answer.

A second look found no other source. 1.0.0 has no long log, all replicas lose the same stretch, and a client keeps no write that was acknowledged. The damage is done before the new program first starts.

**Test.** `test/known/upgraded-record-loses-sound-events`, which is expected to fail. For the silence, `TestNoReadPassesOverEventsThatTheStoreLacks` in `owner`.

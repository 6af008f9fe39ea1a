# old-disk-waits-for-a-new-one

**State.** Fixed by [ancestry](../ancestry.md). 1.1.0 has it, and the paragraphs up to The last fix tell of that version.

**Found by** the simulator, in seeds 1000000000003007363, 4000000000000101230, 8916086 and 7702459. The first two now play otherwise, and 1000000000005003582 and 1000000000000415038 show what they did.

**How it showed.** In the first, n2's disk is replaced. n5 is then rolled back, to before it knew of that disk, and only n2 remembers the run that it has lost. The two ignore each other, and n5's replicas wait for n2's word for ever. Their shards serve without them.
In the third, **a shard of five replicas has no owner for good**: the rolled-back one has the longest log, and two others, which were rebooted, vote for no shorter one.

**Cause.** A new disk in the place of a known one may be one that a rehearsal added, so its mark of a run that we don't remember condemns nobody by itself (`rulesOutRehearsal` in `liveness/witness.go`). No second witness comes.

**Tried.** With such a disk believed, all three seeds pass, and so does 1000000000000415038. But that is the rule by which one disk from a rehearsal emptied sound nodes, so it was not kept. That the other nodes believe the new disk proves nothing, as they believe any disk of which they have no mark.
Not tried: to let the disk in doubt set its data aside once all its shards are seen to have an owner and a majority without it. That would be one more rule that empties disks, and it would rest on the word of peers that may be from the rehearsal.

**Way out.** [Start the rolled-back node on an empty disk](../../docs/repair/node.md#shards-wait-for-an-absent-node), and keep its directory.
If the new disk has yet to be filled, that would leave one replica of three. Then stop its node, `do-without` it, and start it empty once more.

**The last fix.** The witness's trail has all that the old disk took part in, so that is behind, and keeps its data. It no longer matters that the witness is new.

**Test.** `TestOldDiskIsSeenOnlyByANewOne` in `internal/verify/sim`.

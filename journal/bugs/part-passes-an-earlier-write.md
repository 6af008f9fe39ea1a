# part-passes-an-earlier-write

**State.** Open. [A patch](../runs/parts-keep-a-clients-order.patch) mends it in the tests below. It needs a new format, and came after format 10 was frozen, so 1.5.0 does not have it.
The bug came with writes with parts, in 1.4.0. The four libraries do not have it.

**Found by** [a review of weakened promises](../runs/weakened-promises.md). The design [knew of it](../atomic-writes.md#a-clients-order), and the manual gave it as a condition.

**How it shows.** A client without a library sets a parcel to "out". That request is late on its way. The client's next write adds to a driver's cash, and sets the parcel to "delivered" in a part.
The second write applies, and then the first, so the delivered parcel is "out". If the parcel is the second write's key, the first is refused as `SUPERSEDED`.

The requirements have each client's writes to a shard apply in the order in which it issued them, with or without a library.

**Cause.** A shard orders a client's ids by their completion records. Only the shard of a write's `key` has its record, so a part leaves nothing that would shut an earlier id out. `after` names one write, in that same shard.

**Until it is mended,** wait for a write's final answer before you send one that shares a shard with it by a part. The libraries do just that.

**Test.** `test/known/part-passes-an-earlier-write`, which is expected to fail.

## The attempt

The patch has three rules, in `owner/parts_order.go`. It changes no library.

1. A vote for another home, be it "yes" or "no", notes the write's seq under its client. The note is not among the client's own records, so an outbox's search can't take it for a rival's write.
2. A write below such a note is refused. So is a prepare below a note, or below an evaluated write of its client. **The home records that `SUPERSEDED`**, as it does `AFTER_FAILED`.
   Retries, cancels, look-ups and new owners then find a record, and need know nothing of the notes.
3. A write or a prepare waits while an earlier write of its client, from another home, has a lock in the shard. That write may be decided already, so it can't be shut out.

Follow-ups leave no such note and meet none. Writes that share no shard still go side by side. A saved id that has a record gets it, as before.
One without a record is now `SUPERSEDED` if a later write has reached any of its shards, and not only its home. The late write is refused, and not put in its place: that would need an `after` for each part.

### What failed on the way

| Idea | What was wrong |
|---|---|
| Raise the highest id only when the part commits | By reasoning: the earlier write could apply to another record of the shard after the later one was decided, or after its "no". |
| Any later record refuses a prepare | A cancel in one shard then ended an earlier write of another home, as a test of the owner showed. By reading, the Go library sends a cancel without waiting for other homes. Now only evaluated records count, which can take a search of the store. |
| Each prepare asks the store for itself, when its turn comes | `TestWritesWithPartsMakeProgress` failed 10 of its first 187 seeds. The oldest prepare was presumably away at the disk whenever its record came free. Now it asks before it queues, and its copies share the answer. Those seeds pass. |

### What the last version showed

| Test | Result |
|---|---|
| `test/known/part-passes-an-earlier-write` | It shows the bug without the patch. With it, the earlier write is not applied. The control passes both ways. |
| The owner's tests, with five new ones | They pass. The new ones cover both votes, failovers, a held lock and cancels. |
| The simulator's tests with parts, under `-tags thorough` | All pass: 300 seeds, 300 with restores or recoveries, 500 from format 9, and 30 of each family that runs in every format. |
| The check of progress | Its 300 seeds pass, and 150 fresh ones. |
| A new check, that no write changes a shard after a later one of its client from another home | It holds in those seeds. It covers only clusters founded in format 10, up to their first restore or recovery. When it ran in format 9 too, where the rules are off, it failed 9 of the first 15 seeds. |
| The conformance cases `parts-*`, with the outboxes' | All pass: 15 in Go, and 17 each in Java, Python and TypeScript. |

**The patch changes one existing test and two of the simulator's checks, and nobody else has read those changes.**

- `TestTheTrailsForOneShardHaveABound` failed, since it sends one client's lower seq after its higher one. The higher now has another client.
- The simulator knew no record that says `SUPERSEDED`. Its ledger now takes one, if a later write of the client shares a shard with the write.
- It also called it wrong that other content under that id gets the same answer. `fitsAnyContent` now allows that, as for `AFTER_FAILED`.

### What it costs

A write with a part logs one more note in each other shard, which is kept as long as outcomes are. In a shard that has had parts, every write looks two more times into memory, and an old id costs two more searches of the store.
A prepare that waits by rule 3 is sent again at each tick. A dead home's lock holds up its own client's later writes in the whole shard.

These are three alternating runs of `bench/parts` for 4 s, with 500 clients. The nodes and the load shared three cores of a busy machine.

| Writes a second | Without the patch | With it |
|---|---|---|
| Plain | 26,700; 33,500; 29,200 | 27,800; 31,600; 29,500 |
| With a part | 8,200; 8,000; 9,400 | 8,500; 7,200; 6,200 |

Writes with a part lost 14% on average, but the spread is larger than that. The plain runs had no parts at all, so they do not measure the looks into memory.

### What is left

1. **Give it format 11.** The patch turns the rules on in format 10, only so that the tests reach them. It adds no field and no kind of log record. But by reading, a home without the patch takes a prepare's `SUPERSEDED`
   for a silent shard, and answers `LOCKED` for as long as the write is retried. An owner without it ignores the notes. No mixed cluster was tried.
2. **Two copies of an outbox's file.** An outbox takes `SUPERSEDED` for a sign that its stream has a later record in that shard. Now a rival's part can cause it too, and the refusal is itself a record.
   No test has two copies with parts under these rules. It may be best to leave streams out, as they keep their own order.
3. **Order within one home is as it was.** A part in the write's own shard commits after the decision, so the client's next write to another record there may come first in the changes.
4. Plant a bug for each rule. The present planted bugs still apply to the patched source, but were not run. Nor were the other conformance cases, `./test`, the race detector or most of the simulator's tests without parts.
5. Bound the memory of what old ids have read (`recalled`), and measure on a quiet machine, also with plain writes and an outbox's backlog beside parts.

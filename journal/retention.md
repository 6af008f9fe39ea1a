# Retention: the log erases, and the store purges

A record with a time to live must vanish at the same point on every replica, and its bytes must leave the disk. Each store could drop it by itself, or the owner could log an erasure like any other write.
We chose the erasure, as the other way would burden every write, also those with no time to live. Those cost the store 2.2 to 2.6 µs before the change, and 1.9 to 2.5 after.

## The problem

A record with a time to live must read as never written at the same point on every
replica, and then leave a store that was built never to look back: a checkpoint reads
nothing, and event texts are packed with those of other records and written once.
Writes without a time to live must not pay for it.

We built one design. The others below were weighed on paper, and have no figures.

## An operation, not a field of the write

As a fourth operation, `expire` needed nothing new in the library's calls, the saved
write, the outbox or the trace. It has a result, so a retry tells the original deadline,
and it joins the fingerprint without moving any other. A write without it leaves the
deadline alone: a late scan should neither keep a parcel for ever nor extend its stay.

## Who removes a record

Our first plan had no erasure in the log. Each store would drop heads whose deadline its
shard's time had passed, and the owner would only log the time. It fails on a key that
is written again. An owner whose store has dropped the head sees a new key, while a
follower still holds the old events, so every write to a new key would have to carry
"forget what was here", and every checkpoint would have to look. That is a cost on writes
without a time to live.

So the owner decides, as it does everything else. An erasure is a write with a key and
nothing more, which needed no change to the format of entries or snapshots. A read that
meets an expired record waits for the erasure to commit. Answering from the owner's clock
would be a round trip faster, and the record would come back under a slower successor.

The deadline rides at the front of the head, so other heads are as they were. The store
lists deadlines at checkpoints, and the owner patrols that list every 5 s. The list is up
to a checkpoint old, so it is only a hint: the owner checks each head. A shard that has
never had a deadline does not patrol. The patrol rests while a checkpoint is due, so that
[it never fills the store's buffers](bugs/expiry-of-many-histories.md).

A page of history is read off the owner's goroutine, and used to be safe because events
never changed. Now the record may be erased and written again meanwhile. The owner counts
erasures of the keys being paged, and reads again.

## Getting the bytes out

- Segments of their own for expiring texts, dropped whole, would be cheapest. But a parcel
  gets its time to live on delivery, after its history is written.
- A rewrite that asks each text's head whether it lives needs the key with each text.
  All writes would pay for that.
- We chose holes. An erasure reads the old head, which says where the events are, and notes
  those places. The purge writes zeros over them, so that the neighbours keep their offsets,
  and drops a pack that is all zeros. Heads go by a compaction that the purge asks for.

Elsewhere the store rewrites a segment once half is garbage. That would leave an expired
record on a quiet node for ever, so the purge rewrites for one hole, and then rests 20 times
as long as it worked. A replica that missed an erasure and got a snapshot instead has the
same problem with its old slot, which we saw only while checking another test. That is
purged too, if the shard has ever had a deadline.

## What it costs

On a busy machine. The standard load has no time to live; three alternating runs each:

    go test ./internal/storage/store -run '^$' -bench StandardLoad -benchtime 2000000x

| | CPU µs a write, in the store |
|---|---|
| Before | 2.20, 2.38, 2.59 |
| After | 2.25, 2.45, 1.94 |

Outside the store such a write gains a few tests of a head's first byte, which we did not measure.

    go test ./internal/storage/store -run '^$' -bench Expiry -benchtime 200000x

| A checkpoint's time for one record, on each replica | µs, two runs |
|---|---|
| Creating it | 1.3, 1.4 |
| Setting a deadline, which reads the old head | 4.5, 5.0 |
| Erasing it | 10.3, 11.0 |

Every write to a record that has a deadline pays that read, once a checkpoint. These heads were
in memory. We have not measured the purge on a large store, nor what it does to the p99.

## What the tests missed at first

- Of six wrong edits to the store, the model test passed two. Erasures came so often that few
  histories got past the 32 events that ride with the head. Its expiring runs now have longer appends.
- The simulator catches four of the five planted expiry bugs within 400 seeds, but needed 9,567 for
  the page that races an erasure. That race has a test of its own in `owner`.

## What is left

The shared log is bounded in size and not in age, and its files are recycled unwiped. On an idle
node an expired record's bytes stay there. Mending that means ending the open file and wiping
spares on a timer, and sending snapshots to nodes that the log could have served.

A checkpoint holds an erased record's holes in memory, one for each run of its events in a pack.

# An outbox's searches

An independent test tried the outboxes' searches, and the notes of follow-ups, as of 0a048e6f.

## What it found

All three are fixed, each with a test that failed before.

| Find | Since |
|---|---|
| A stream's own old follow-up [passed for its unsent write](../bugs/old-outbox-backup.md), which ended as `EXPIRED`. It took no fault and no backup. | 53d7888f |
| A sound file of 1.0.0 [gave up a superseded write](../bugs/restored-old-outbox-misses-a-second-id.md) that 1.1.0 sends. Its story had been changed to expect that. | 53d7888f |
| A search that began at the id of a follow-up [saw no later record](../bugs/old-outbox-backup.md). By reading, a backup would then apply a write twice. | Earlier |

## What held

These ran on real nodes, with the owner's fixes. The scripts were not kept.

- **Three forced recoveries,** each of 16 shards of 32, on six nodes under a light load. For each of the four libraries and each round there was a restored backup, a file that had stayed offline, and a backlog of 1,300 that was killed in mid-batch.
  Each write had two follow-ups to one key. In two rounds the targets' shards were dead for the first 12 s. Each backup was opened again after every later recovery.
  Of 16,752 writes none was doubled, nor was a follow-up doubled or missing from a kept write. All of the offline files' applied, and none of the backlogs' was given up for a sign. Targets that had themselves lost data were not checked.
- **An upgrade from 1.1.0,** with 100 follow-ups queued for a dead shard, and a Python outbox half sent. All totals were exact.
- **Seven planted bugs** in the new rules are caught: `go test ./internal/engine/owner -planted`.

By reading, a note can't drop a follow-up, as only the marks decide what is done.

## The cost of the note

This is `bench --follow-ups --mix 0,0,100` with 64 shards, on two crowded cores. CPU is of three nodes at 3,000 writes a second, in turn. Bytes are of one node, after 24,257 writes.

| | µs a write | Long log, KiB | Store, KiB | Store once outcomes have gone |
|---|---|---|---|---|
| 11942f21 | 227, 188, 192 | 15,944 | 5,872 | 4,372 |
| Now | 222, 151, 201 | 16,868 | 6,268 | 4,436 |
| Now, without the note | 184, 202, 170 | | | |

So a follow-up takes about 39 bytes more in each replica's long log, and the store gives the room back. The noise hides any cost in CPU of under a fifth.

## Replaced tests, and proofs

| | Verdict |
|---|---|
| The script for lost-claim-doubles-a-follow-up | Weaker, with no real nodes. `client/outbox/lostclaim_test.go` makes up for it, and fails at 11942f21. |
| `TestASearchAsksForAllThatIsKept`, with `sent-long-ago` | As strict: the reach no longer depends on any time. |
| The story `older-libraries` | Weaker: it hid the second find. It is put back, and `second-id-of-1.0.0` is gone. |
| The model's excuse `missed` | As strict: it is still any search that ended without a sign. |
| The planted `follow-up-not-noted` | The same bug. |
| old-outbox-backup | It holds for a write without an event. One with an event is open, with no proof. |
| restored-old-outbox-misses-a-second-id | It holds. Without a restart it holds only if the direct write is an equal one. |
| revoked-token-expires-queued-write | It holds. For a write that appends and has no condition, it rests on a person's cancel alone. |
| lost-claim-doubles-a-follow-up, once the note is gone | It holds for a follow-up without an event. It has no expected failure of its own. |

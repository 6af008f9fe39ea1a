# An independent test of strict writes and traces

It began at 9274d578, on a crowded machine, so it judges no waits.

## What ran

The four outboxes and the three asynchronous writers ran together through proxies that cut connections. Half of the writes had a follow-up. Each result was checked against the histories: 123,000 writes in all.
Each row ran once before the first fix below, and once after. After the last fix the first and third ran again, with 148 cancels, and found nothing.

| Faults | Found |
|---|---|
| Two forced recoveries in a row, each with a survivor 4 s behind and the last answers lost | Nothing doubled, reordered or misreported. Of some 2,000 writes each, 0 to 40 ended as `LOST`. |
| The same, with a live copy of each file | In one run [two follow-ups were done twice](../bugs/lost-claim-doubles-a-follow-up.md). |
| Five kills of a node, cancels in mid-batch, and live copies | Nothing wrong. One run was slow to drain. |
| `keep-outcomes` cut to 30 s, two longer outages, and live copies | Nothing wrong. Under 2% ended as `EXPIRED`. |

- Go's `Records` read 1,000 keys 247 times, amid writes and three kills, with up to 6 MB of events in a record. No answer was stale, torn or short.
- The simulator's clients now send `strict` and `trace` in `StrictSeeds`. 2,800 seeds of seven families passed. Its checks catch an owner that ignores lost follow-ups, and one that takes any stored predecessor for evaluated.
- The whole conformance suite had two failures. One was in the Python driver for transcripts. In the other, a TypeScript program ended while a dial waited for a name. Both are fixed.

## Also found

- [A restore doubled a write that had got a new id](../bugs/restore-doubles-a-renewed-write.md), in all four libraries. It is fixed.
- A cancel in a busy outbox's batch stopped that shard's writes for a whole window, which it did not before chains were strict. A write that was put meanwhile had an id, and was only looked up until that expired.
  It is now sent behind the refused one, and so is refused at once. The story `put-behind-a-broken-chain` has it.
- By reading: a plain look-up and a traced one of the same id could be joined in the queue for admission, and share one answer. It is fixed.

## Replaced tests

| Old | Verdict |
|---|---|
| `recovery-drops-outbox-write` | Stricter: four libraries must apply the write, with exact totals. |
| `later-write-passes-a-queued-one` | Stricter: all three results, and their order. |
| The story `passed` | As strict. Both plays are kept. |
| `copy-sends-an-expired-write` | As strict, but now against a model. The random test has lost two excuses, and its new one covers only mixes that were excused whole. |
| `late-map-calls-an-id-lost` | As strict, and needs no seed. |
| Writes to another's claims | As strict. Only the cause has changed. |
| The story `superseded-unexplained` | It no longer covers an unexplained record within one lineage. Only a write by hand under the stream's name can leave one that applied. |
| The simulator's `noteFork` | Right: what was logged before the copy is in both histories. It is blind only to those indexes, and still sees any later entry. |
| Reads after `bench --then restart` | No check is lost, as the reads before the restart check deadlines. After it they could still check that none has come nearer. |

A second reader judged this test's own changes, by reading alone:

- The simulator allows `AFTER_FAILED`: as strict. `checkStrict` rejects it for a write that is not strict, or whose predecessor was evaluated and is still kept, and demands it behind one that was not evaluated.
- It allows `NEVER_ARRIVED` for an undone write: as strict. That is only for a traced look-up, which no older family sends, and a new check demands that none of its follow-ups is done.
- `outbox-garbled-then-recovered`: as strict. Its steps, time limit and assertions are the same. Only the removal of a directory is now retried.
- The planted bug `id-not-saved-before-the-send`: as strict. It still saves no state, and the same case must catch it.

## The four proofs

| [Proof](../outbox-gaps.md#what-stays) | Verdict |
|---|---|
| `old-outbox-backup` | It holds once the outcome is forgotten, for a write that leaves no event. It does not cover writes sent between half and all of `--keep-outcomes` ago, whose records are still held. Nor does it cover an event, which bears the write's identity. |
| `restored-old-outbox-misses-a-second-id` | It holds, as even an event bears only a random identity. |
| `revoked-token-expires-queued-write` | It holds for a write that leaves no event. An untrimmed history tells the two apart, at the cost of reading it. |
| A backlog whose claims' shard is dead | It holds. A live copy may also have claimed the write and not yet sent it, which no other shard could show. |

# Auditing a run from outside

To check the promises from outside, we record what clients sent and got back, and look for an order of the writes that explains it. A general search (Porcupine) can't do that for 150 million writes.
But each result tells what its write found, so sorting by result gives the only possible order. The auditor does that for every key, and keeps Porcupine as a second opinion on a sample.

## The problem

The promises are about what clients see, so the check has to work from what clients saw, and be written by someone who knows only the promises. A run at 250,000 writes a second makes 150 million writes in ten minutes. Searching for a linearization is exponential at worst, and its memory grows with the square of a key's history, so it can't be the only check.

## What was chosen

**Read the order off the results.** Every result tells what its write found: a total less the amount, a position less one, a move's `from`. For a history, a counter that only rises, or a state that never returns, sorting by result gives the one possible order. Then a lost write is two writes that found the same value, a doubled one is a gap, and a stale read is a lower value sent after a higher one was answered. That is one sort and three sweeps a field. A field whose values come round again gets a weaker check, that each value is left as often as it is reached, and its key always goes to Porcupine. Porcupine also takes a sample of all other keys, as a second opinion that shares no reasoning with the ledger.

**Order across keys needs times.** No result orders a client's writes to two keys. So each write carries out of its key's check the latest time at which it is known not to have applied and the earliest at which it had, and a third pass compares those for each client and shard. Under a normal load the two seldom bite, so the drill's prober sends writes backwards on purpose.

**Two clocks for the window.** Judging an id's age by the answer's `now` would pass a cluster whose time jumped an hour. Judging it by the recorder's clock would fail a cluster that rightly rejects an id stamped a day ago. An answer must pass the first test, and also the second if its `seq` was an honest time.

**Cases, not only verdicts.** Most promises hold trivially in a run with no retries. Each verdict counts the cases that could have broken it, and with none it says "not exercised".

**A call, plus the attempts that did not answer it.** Recording every attempt too would double the trace, and would say nothing new for the nine in ten writes that need one attempt. Events are cut to a 64-bit hash. Recording costs 0.6 µs on one core (`go test ./internal/verify/trace -bench Record -cpu 1`).

These were chosen by reasoning. No rival design was built and measured.

## What went wrong

- The time back to normal after a fault first included the tenth of a second before the next fault, whose writes that next fault had caught. A pause seemed to take 2.4 s to recover from, with no wait over 24 ms.
- Porcupine runs out of its 2 s on a few hot keys when a long outage leaves thousands of calls open at once (9 of 140,580 keys in one run). The report counts such keys, and the ledger still covers them.
- "Normal latency" is a strict test, p99 in every tenth of a second, and on a machine shared with other work it mostly measures that work.

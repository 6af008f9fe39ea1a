# An independent test of wide merges and reused buffers

It ran on four cores of a crowded machine, at commit f399934e unless another is named. It found no lost write and no wrong answer.
It did find that [a node which catches up on large events passes a small budget](../bugs/catching-up-passes-a-small-budget.md), as it did before this work.

## Wide merges and compression

96 writers sent events of 40 bytes to 64 KiB to nodes with `--memory 256MiB` and disks of about 2 GB. Most records expired after 2 s.
Each answer was checked, and so were retries, lists, and every byte of the other records' histories and changes. At the end those were read with each node down in turn.

| MiB a second | Faults | Writes |
|---|---|--:|
| About 30 | Three kills and six losses of power, two of them on all nodes | 96,584 |
| 30 to 80 | Two kills in merges of 45 and 39 segments, and a disk left with 250 MB | 135,000 |
| 28, counted threefold | A kill and eight losses of power, three on all nodes, in merges of 19 to 46 | 107,344 |
| 50 on four nodes, counted twofold | 18 calls of `shard move` and two kills, begun in merges of 19 to 39 | 123,316 |
| 10 under `-race`, counted twelvefold | A kill and moves, with no race reported | 20,596 |

All but the first used a build that told when it merged and compressed, and that could overstate its rate to get there.
The nearly full node went back to narrow merges, and ran on. After the first run no file had an expired key 62 s after the load, where `erase-within` was 150 s.
That was a search for plain text, which compression can hide.

## Reused buffers

`bench --aged` ran beside `backup --follow` and `changes --follow`. One node was down for 12 s, one was paused, and one lost its disk.
The changes were replayed, and compared with a second reading, and with all records and about 2,500 histories of both the cluster and its restored backup.
All agreed, and the audits passed: 61,485 changes under `-race`, and 448,378 at 0903f300.
In an earlier run the records agreed, but our script gave up on 19 restored histories. Those that it printed had `UNKNOWN` from a starved node, which it now retries.

## Clients and admission

- After blackouts of three regions with TLS, writes were answered within 3 s of the restart. At 0903f300 the nodes' counts of connections showed the scanners at home after about 4 s.
- With tokens, a busy key in an overload waited no longer than the slowest others, and no answer was wrong. But 11942f21 starved no key here either, and the runs were too noisy to compare their rates.

## Verdicts on changed tests

- **The audit's handling of `expire`** catches a lost write, a lost record and a lost "keep forever" before any deadline. It misses two things, which [its page](../../internal/verify/audit/README.md#what-an-audit-cant-see) now says.
  It checks no effect on a key that may have been written after its expiry, even an earlier loss. And it counts a life from the first sending, so a record whose write took 7 s may go 7 s early.
- **`devcluster`'s `Disk()`** is as strict. It only waits for a killed node's last process before its files are touched.
- **The test of the refused list** was weaker, as it allowed 270 s. It has its limit of 15 s again.

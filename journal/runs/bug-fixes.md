# What the fixes since 11942f21 cost a write

Those on a write's path are the ids of terms, the logged change of `keep-outcomes`, the dates of pages of changes, and the end of sidelining. They were timed together, and not one by one.
The two builds ran in turn on an idle virtual machine of 32 cores (AMD EPYC), with no wrong answer:

    waybill bench --rate 150000 --duration 20s --check-time 2s --server-cpus 0-11 --load-cpus 12-31

| | µs of CPU a write | p99, ms |
|---|---|---|
| 11942f21 | 48.2, 45.2, 46.0 | 23.4, 15.6, 14.4 |
| e36e16f4 | 45.7, 45.1, 45.7 | 15.0, 14.6, 15.8 |

So no cost shows. That load uses the stream, so it says nothing of the header `Waybill-Request` over HTTP, nor of the other libraries' order within a shard. Those are not measured.

## Those of format 7

On a write's path are the mark of its key in each outcome, the charging of tokens' names, and the dating of entries. They were timed together in the same way, with `--secure`. The host withheld processors, most of all in the first pair, so the waits say little.

| | µs of CPU a write | p99, ms |
|---|---|---|
| 1f5343d6 | 53.8, 49.4, 50.3 | 3,584, 107, 106 |
| dc698309 | 48.0, 50.4, 51.6 | 234, 70, 104 |

## Those of format 8

On a write's path are the mark of its key in outcomes without tokens, and the ballast's watch on files. They were timed together in the same way, without `--secure`. That load has no deadlines or follow-ups, whose paths changed too.

| | µs of CPU a write | p99, ms |
|---|---|---|
| 7f31f5b0 | 48.1, 42.6, 43.2 | 25.4, 14.8, 13.3 |
| 0b2db40d | 44.4, 43.4, 41.5 | 16.5, 14.5, 14.8 |

Two later ones are on it too: the note of when each token was last used, and the bound on a large round's entries. These runs have all of format 8, and `--secure`. The host withheld processors, so the waits say little.

| | µs of CPU a write | p99, ms |
|---|---|---|
| 7f31f5b0 | 51.6, 51.3, 50.5 | 123, 45.1, 41.1 |
| e2af7ab9 | 50.5, 49.8, 50.4 | 83.7, 46.8, 22.7 |

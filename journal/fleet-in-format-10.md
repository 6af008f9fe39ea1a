# The fleet in format 10

## The question

[The last run](room-for-a-hot-owner.md#the-fleets-answer) kept every limit but one: the backup lagged by 12.5 s when a zone was cut off. We have since [mended two of its waits](bugs/backup-waits-twice-for-a-silent-node.md),
and format 10 has become the default. No fleet has run in that format.

**Do 120 machines in format 10 keep the 10 s for writes and for the backup, under the same load and faults?**
One machine can't say. It has neither 40 nodes that fall silent at once, nor a log that grows by 85 MB a second while a pass waits. The smallest cluster that can is the same 155 machines, and we run it once.

## The answer

**Writes kept their 10 s, and the backup did not.** No write waited over 3.9 s, and no answer was wrong. The backup's lag passed 10 s in 20 of 664 seconds, and reached 13.9 s with no fault at all.

The run was on commit 467e8039, with the patch that follows single writes. Its load, seed and faults were those of the last run, and the nodes' merges again began during the faults.

| | Must reach | The last run, in format 9 | This run |
|---|--:|--:|--:|
| The longest wait at the pause, and at the waking | 10 s; the aim is 2 | 1.8 and 0.6 s | 1.7 and 1.7 s |
| The same at the zone's cut, and at its return | 10 s; the aim is 2 | 4.7 and 3.1 s | 3.9 and 3.4 s |
| The longest wait in the calm part of ten minutes | 10 s | 1.6 s | 2.5 s |
| Writes that waited over 10 s | none | none | none |
| Of [178,733,766 writes](runs/fleet/format-10/audit.txt): never read back, refused for good, or answered wrongly | none | none | none |
| The backup's lag in the median second | | 2.9 s | 3.5 s |
| Its longest lag in the calm part | 10 s | 6.6 s | **13.9 s** |
| The same at the pause | 10 s | 5.8 s | **10.8 s** |
| The same at the zone's cut | 10 s | **12.5 s** | **10.6 s** |
| The backup's check | ends | sound, 86 GB | sound, 93 GB |
| p50 and p99 in the calm part | p99 40 ms | 18 and **79 ms** | 19 and **119 ms** |

| Withheld by the hosts in the calm part | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Storage machines | 1% | 5% | 9% | 24% |
| Load machines | 0% | 2% | 7% | 14% |

The hosts withheld about as much as last time. But the hottest shard's owner lost 19%, where it had lost 12%, and was 13% idle, where it had been 26%. Its two followers lost 8% each, and the backup's four machines 1 to 3%.
That may explain the higher p99, but one run of each format can't tell the hosts from the format. Waybill's threads ran for 20.5% of the median machine's time, against 19.9%, and the nodes logged the same 86 GB.

The audit flagged nothing, so there is no trace to keep. The clocks lay within 69 ms of each other, and the audit allowed each 50 ms either way. No load machine was under 37% idle.
[The run's folder](runs/fleet/format-10) has each second and each machine, and [where the time went](runs/fleet/format-10/phases.md). A typical write spent 22% of its wait computing, 31% in transit, 6% on disk and 31% waiting for rounds, as before.

## The backup

Its first copy was complete at second 36. The lag then passed 10 s [in five spells](runs/fleet/format-10/passes.txt):

| Seconds | Longest lag | What was slow |
|---|--:|---|
| 52 to 58 | 10.9 s | Passes of up to 4.9 s, while hundreds of images were being renewed |
| 103 to 119 | 13.9 s | Passes of up to 6.9 s, during the next such wave |
| 573 to 574 | 10.8 s | Passes of up to 5.1 s, with up to 84 images due |
| 619 to 620 | 10.8 s | The owner was paused, with up to 50 images due. A pass took 4.4 s, and began 2.3 s after the last cut was saved. |
| 645 to 646 | 10.6 s | A pass of 3.4 s had just read its answers when the zone was cut off. Saving its cut took 2.9 s, the next pass 2.8 s, and saving that cut 1.1 s. |

So the first pass in the dark took 2.8 s, where it had taken 6.9. **That does not prove the mend,** as this fault fell between two passes, and that pass gave up no node.
We take the 2.9 s for a glance that first asked a silent node, as the backup's machine was idle then.

The slow passes of the calm part are [an open bug](bugs/backup-lags-while-images-are-renewed.md). We did not run the fleet again.

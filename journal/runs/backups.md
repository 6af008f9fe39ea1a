# An independent test of backups with several workers

It ran with real processes on three crowded cores: three nodes, 12 shards, and three workers of `--follow --job` with `--interval 200ms --images-every 4s`.
The first two runs were on 3de3eb4e, and the others on that with the fix below. Each had two or three minutes of faults.

Five clients added random amounts, each with a follow-up, and noted every answer. Meanwhile, cuts that had a receipt were picked at random and exported, and so were times just before them.
Each total had to be one that its client was told of within half a second of that time, or the last before, and the follow-ups had to add up. After a recovery, a key might lack its last write.
Each run ended with a restore by three workers, which had to give the totals and settings of the last cut.

| Faults, besides workers and nodes that were killed or frozen | Writes | Exports | During the restore |
|---|---|---|---|
| All disks put back, again and again | 18,464 | 345 | n1 was wiped |
| Two jobs that both led and pruned one destination, with `--keep 12s` and `keep-log 0s`; a leader and n1 at once | 12,363 | 328 | n1 was killed, and a worker frozen |
| TLS, tokens, `--key-file` and pruning; the leader and n1 at once | 9,080 | 192 | |
| Two forced recoveries of all shards | 5,906 | 160 | |
| Workers cut off from some nodes or all, with pruning | 28,635 | 290 | |

No export or restore failed, and none was wrong. In the second run one frozen worker was found to have ended, with no message. Its status was not recorded, and that is unexplained.

| Also run | Result |
|---|---|
| 15,000 writes a second, 48 shards, `keep-log 0s` and `--node-rate 1MB`, with a job of three and a `--follow` of two. The leader of those was killed, and so was a worker of the restore. | The cluster, both backups and the restored cluster gave the same export. A first run compared the last wrongly, by a fault of the script. |
| A series of 1.1.0, followed on after the upgrade | No gap. Times before and after it exported right, and one after it restored. |
| A worker with another key, another first key, or none; a stopped job that was run again with none | Each was refused. |
| An image that was cut short, or unreadable, between two runs | [Cuts were called saved](../bugs/saved-onto-what-is-cut-short.md). That is fixed. |

Not run: workers on S3, shards of gigabytes, a log that is read in several ranges, and rates.

## The guard that was weakened

No fault test or checker was replaced. After a restart, `--follow` held back "saved" until it had read all back, and now does so for a minute.

- For a missing object, that was as strict.
- For one that is cut short or can't be read, it was not. Sizes are now compared first, and a failed reading does not count towards the minute.
- **For a flipped bit or a bad sector beyond the first minute's reading, it is still weaker.** Cuts are called saved until the reading gets there, as they always were between two readings. Each restart begins the reading anew, so frequent ones can keep it from ever getting there. `backup verify` finds such damage.

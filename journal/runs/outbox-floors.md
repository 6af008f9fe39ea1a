# An independent test of the floors' lineages

Someone who wrote none of the code read [the rule by which a floor keeps its lineage](../outbox-floors.md#a-floor-keeps-its-lineage) (f519bae4), and then tried it on real nodes with the Python library.
**No write was doubled. Two stories ended a whole backlog as `EXPIRED` although none of it had been sent.** [That bug](../bugs/lowered-floor-expires-a-backlog.md) was mended in a15cfe15, and the stories were played again.

## The finds

[`backlog.py`](imports-and-outboxes/backlog.py) plays these. A device writes online, a disaster drops its last write to a shard, and the device has queued 20 more offline. All clocks are right, and the file is never copied.
The table gives how many of the 20 applied. A dash marks a run that was not made.

| Story | Before the rule (772891a8) | With the rule | After the fix |
|---|--:|--:|--:|
| `restore`: the outbox was open during a recovery of another shard, and a later backup is restored | 20 | **0**, twice | 20 |
| The same in format 8 | - | **0** | 20 |
| The same without the recovery (`control`) | - | 20 | - |
| The same with nodes of 1.3.0, or with the library of 1.3.0 | - | 20 | - |
| `restore-new-stream`: the outbox was opened two minutes after the recovery | - | 20 | - |
| `interrupted`: one recovery, whose command is killed twice and run again | 20 | **0**, twice | 20 |
| The same without the interruptions (`control`) | - | 20 | - |
| `stranger`: an unrelated cluster takes the old one's place, with new nodes and with those of 1.3.0 | - | 20 | - |

After the fix, the four stories of fast clocks that we repeated from `floors.py` still end at the right total: `older`, `older late`, `older twice` and `parts`.

## What held

Five devices ran side by side, each with 20 queued writes. One version of the library made each file, and one opened it: new and new, 1.3.0 and new, new and 1.3.0, 772891a8 and new, and 1.3.0 alone.
After each story the shards were recovered once more, and an earlier copy of each file was opened. These runs were on f519bae4, and only the last row is from after the fix.

| Story | Result |
|---|---|
| No disaster, one recovery, one restore, two recoveries, or a restore and a recovery | Each write applied once. |
| Nodes of 1.3.0 with a recovery, and their backup restored by new nodes | Each write applied once. |
| Data that 772891a8 wrote and recovered, under new nodes | Each write applied once. |
| The last recovery loses one of two shards' writes and claims. There were seven runs of the new library, one on nodes of 1.3.0. | No write applied twice. The copies ended the kept writes of a lost claim as `EXPIRED`, as the rules say. Lost writes were sent again, but for the run below. |
| The token is narrowed, so that it no longer covers the key of the floor's write. The floor is kept in one run, and dropped in another. | Each write applied once. |

## What is left

- **A floor falls to the start of a recovery's minute.** In one run the first recovery came seconds after the floor was made. The stream's write of that minute then passed for a sign, and ten writes that the second recovery had lost ended as `EXPIRED`.
  They were not sent again. With a minute between the failure and the first recovery, three runs of three sent all lost writes again. The fix does not change this rule.
- **A dropped floor stays with an opening until it writes to that shard again.** If a recovery dropped it, and that was the cluster's first, a restore at any later time lowers it to nothing. That is from reading.
- **The model counts unsent writes that end as `EXPIRED`, and puts no bound on them.** Its owner also copies the real rule. So only the owner's own stories guard against a rule that expires too much.

The libraries of Go, Java and TypeScript were not run here. Their changes were compared with each other by reading, and the transcripts hold all four to the same steps. No run had a load.

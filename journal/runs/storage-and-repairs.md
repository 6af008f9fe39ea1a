# An independent test of the last changes to format 9's storage, and of the repair commands

A tester who wrote none of the code had 50 minutes and three cores of a busy machine, around the time that format 9 was frozen.
**No run lost confirmed data, gave a wrong answer or kept erased text past `erase-within`.**
There was one find, [each-step-waits-for-a-dark-address](../bugs/each-step-waits-for-a-dark-address.md), which is fixed.

## The promises about stored data

Four clients sent appends, trims, deletions and times to live over HTTP to three real nodes of 256 MiB each. They kept an exact model of every record.

| Promise | How it was checked |
|---|---|
| Each write applies once, with the right results | Every result was compared with the model. |
| A read shows exactly the events that are kept | Strong and stale reads of records and of pages, in both orders, were compared by position, id and text. So was a full export with each node down in turn. |
| A record expires no more than about a second early, and as a whole | The model allowed a record to vanish only from 1.5 s before its deadline. |
| A consumer gets each write once, in its key's order | A consumer stayed 15 s behind, so that it read the long log. Each key's changes were compared at the end. |
| A backup has everything | A continuous backup ran in all runs but two. Its last cut was exported and compared. |
| Erased text is in no file after `erase-within`, which was 210 s | Each event began with 14 random capitals, and the nodes' files were searched raw. The same search saw the other events' texts. |

As a control, one event and one key's changes were falsified in the model. The checker reported both.

A *small* build had checkpoints of 512 KiB, segments of 128 KiB and merges of four or five inputs, so that merges ran all the time. Each row is one run.

| Commit and build | Faults | Writes | Erased texts sought |
|---|---|--:|--:|
| 573f8766 or soon after | Kills, a kill of all, a pause and a refill | 754,374 | 294,714 |
| ed3894f6, small | Kills, kills of all and pauses | 269,880 | 114,190 |
| cda230b2 | An upgrade from aca921a3, kills, an absence of 25 s and a refill | 315,399 | 121,962 |
| cda230b2, small, with the race detector | Kills and refills | 61,679 | |
| a416d3e6, small | Kills and refills, with very few erasures. The search ran under load. | 263,118 | 4,236 |
| a416d3e6 | 8 flipped bits in tables, and 9 in the long log's texts. The nodes reported and mended 13 bad blocks. | 186,483 | |
| a416d3e6 | Refills, with most events dying young. The search ran under load. | 421,117 | 74,105 |
| 1e6ffea0, small, with the race detector | Flipped bits and refills, beside repeated exports | 45,768 | |
| 5b84e673, small, with the race detector | Refills, a kill and an absence, beside repeated exports | 86,387 | |
| 09b9a75b, after the freeze | An upgrade from aca921a3, kills of all, refills and a flipped bit | 253,165 | |

The race detector reported nothing. One more run is void: another cluster had its ports, so its nodes never started. The last row repeats that run, for a shorter time, in a network namespace of its own.

The simulator ran fresh seeds of the real store on the commits above, and none failed: 8,200 in format 9, 4,050 with an upgrade, and 4,050 with parts.

## The repair commands

Nine nodes in three zones had a client on each of 48 shards. No answer was wrong.

| What was tried | Result |
|---|---|
| `node may-stop` with unknown names, two nodes of one shard, a zone and a node of another, or while a zone was down | Each was refused, with its reason. |
| Each zone was rebooted as soon as it had its all-clear, twice with three replicas and once with five | No write waited over 0.2 s. |
| `node remove-zone` of a zone that was up | It was refused. |
| The same for a zone without power, with three replicas, and with five and new nodes in that zone | The cluster became healthy. The old nodes stopped by themselves when they returned. |
| The same, with a dead node first in `--addr` | **Each call waited 30 s.** That is the find. |

For the two false forks that 43de604f mended, a recorder of all requests and answers ran for 150 s on five nodes, with four old disks, a rollback, a wiped disk, a reboot and cuts.
Its 205,293 lines broke no promise. Its checks of waiting times were off. Another 400 fresh seeds of forks, trusted disks and absent minorities passed too.

## Not tried

No load was high enough for the store to count it as a peak. No run restored a backup into a cluster, lost unsynced pages, used TLS, or gave `remove-zone` disks that lacked the room.

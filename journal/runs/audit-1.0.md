# The independent audit of 1.0

The auditor wrote none of Waybill. The promises come from the brief, the contract, the README, `docs/` and `api/`, and not from this journal.
This plan was committed before the first run, and nothing is added to it afterwards. The same pass is repeated on the final code.

## The promises

| | Promise | Source |
|--:|---|---|
| 1 | An acknowledged write was synced on a majority, and survives the loss of any minority, or of all power. | brief |
| 2 | An id applies at most once, by whichever protocols and nodes its copies come. | brief, protocols |
| 3 | Every retry, cancel and look-up gets the original result. `NOT_APPLIED` is final, and has a true cause. | brief, contract |
| 4 | An id lasts for the window, is `EXPIRED` from 1.2 windows on, and can still be looked up. | contract |
| 5 | An id that is reused with other content is `INVALID`, and does nothing. | contract |
| 6 | A client's writes to a shard apply in issue order. | brief |
| 7 | Reads are strong, a write's operations apply all or not at all, and each result is the right one. | brief, contract |
| 8 | Each follow-up of an applied write applies once, in order, and no other does. One that cannot apply is listed. | follow-ups |
| 9 | A feed's consumer gets each event once and in order, and is never moved in silence. | feeds |
| 10 | A record lives until its deadline, is gone after it, and no retry brings it back. | retention |
| 11 | The outbox applies each write once and in order, through kills and damage to one of its files. | outbox |
| 12 | A backup is one moment of the whole cluster, with its ids and follow-ups. Damage to it is found. An export is complete. | backup |
| 13 | A forced recovery keeps what the survivor has, and says `LOST` of the rest. | backup |
| 14 | An upgrade can be rolled, rolled back and finalized under load. After that the old program refuses. | operations |
| 15 | A node with an empty, old or damaged disk repairs itself. No fault or load crashes a node or stalls the cluster for good. | operations, load |
| 16 | Answers have the documented form, and the limits are exact. | contract, retries |
| 17 | A token does only what its role and name allow, and a hostile one does not stop others. | secure cluster |
| 18 | An operator's mistake is refused, and loses nothing. | operations, backup |
| 19 | With room, a write waits at most 0.5 s after a crash, 2 s after a silent fault and 10 s after an outage. | load, brief |

## The recorder and the checker

They are the auditor's own, and use only the program, its three protocols, and the packages `api`, `client` and `client/outbox`.
Each write appends a unique event to its record, or adds 1 to a bare counter. So the final read gives each key's true order.
The checker replays that order in a model, and compares every result, refusal and read with it, and with the times at which they were sent and answered.
In each pass, every check must also fail on a doctored copy of a real record.

## The load

Each part has all of these clients, at the same time. Keys are 8 hot records, 2,000 warm ones, a stream of new ones, 16 bare counters, 50 drivers and 4 feeds. The window is 30 s.

- 24 clients of the Go library, open loop, half of them direct. A third have bad links, which lose 5% each way, deliver 1% again up to 45 s late, break, and cut or flip bytes.
- 8 raw clients. They send chains of up to 32 writes to one shard in any order, each attempt by HTTP, gRPC or the stream to any node, some to all nodes at once, and some racing a cancel.
- A client that comes back to settled ids at all ages up to 2.5 windows, with retries, cancels, look-ups and other content.
- Readers of records and histories by all three protocols, 4 consumers of feeds, 4 writers of records with a time to live, and an outbox in a process that is killed every few seconds.

Writes use `add` with and without bounds, `append`, `move`, `set`, `trim` and `delete`. A third have one or two follow-ups.

## The parts

Right answers are judged on one crowded virtual machine with 32 cores, of which the audit has about 10. Each node has its own network namespace.
Each part shuffles its list of faults by its seed, and waits after each fault until the cluster is healthy. If that takes over 180 s, it counts as a stall.
A part starts no new fault after 13 minutes.

| Part | Seed | Cluster | Writes a second | Faults |
|---|--:|---|--:|---|
| three | 101 | 3 nodes, 64 shards, each on its own ext4 image | 1,000 | Twice each: kill, loss of power, loss of all power, pause, cut, empty disk, old disk, flipped bits. Once each: stop, kills during a start, a pause of 20 s, the same with a cut, a one-way cut, a cut pair, a moving cut, a frozen disk, a full disk, files cut short, a file deleted, an empty and an old disk while the only other holder is down, an outage of 40 s. A backup follows, is killed twice, and is restored at its end and at a time in the middle. |
| six | 102 | 6 nodes, 3 zones, 256 shards, TLS | 1,000 | Three times: moves with a kill or a cut. Twice: kill. Once each: moves, join, drain with a kill, a destroyed node, a zone killed, a zone cut, a zone's disks emptied, a pause of 20 s, a kill with the catalog suspended, a rebuilt catalog, a rolling restart, a kill of all. One backup is taken in the middle, and restored. |
| five | 103 | 5 nodes, 5 replicas, 16 shards, ext4 images | 500 | Twice each, on two nodes at once: kill, loss of power, cut, empty disk. Once each: an old disk beside an empty one, flipped bits on two, a cut pair, a moving cut, a pause of 20 s, a loss of all power, a link of 2 Mbit/s. |
| heavy | 104 | 3 nodes, 8 shards, `--memory 512MiB`, `--retained-log 16MiB` | 500, of which 3% have 16 to 256 KiB | Twice each, and each during a flood of 60,000 writes with 16,000 in flight: kill, pause, cut, empty disk, nothing. Once: 64 readers that never read, and 300 connections that dribble. |
| upgrade | 105 | 3 nodes, 32 shards, founded by the last commit of format 2 | 500 | Upgrade each node, go back with one, kill, upgrade again, finalize with a node down and then with all up, start the old program, kill, empty disk. |
| attack | 106 | 3 nodes, 16 shards, TLS | 200 | Each limit at its edge by each protocol; malformed JSON; 20,000 mutated frames; a gzip bomb; nodes' own messages from a client; forged, expired, revoked and misused tokens; noise and strangers on the nodes' ports; lost places in feeds; refused follow-ups; and mistakes: a second `init`, a directory used twice, swapped or from another cluster, other founding flags, bad moves and drains, a needless recovery, a restore into a used or unlike cluster, and damaged backups. Last, a forced recovery from one stale survivor. |
| drills | 107, 108 | `waybill drill --follow-ups`, with all its faults, for 5 minutes; the second with `--secure --nodes 6` | 1,000 | Its own. They add failed syncs, and disks with a volatile cache. |
| reviews | | The 13 reproductions that the outside reviews left | | Their own. They add wrong clocks. |

## The waits

Waits are judged on an idle machine of the same size, in six runs of about 90 s. The first four have the load above at 10,000 writes a second, from 300 library clients, on 2,000 shards.
A wait runs from when the write was due, and counts on clean links only.

| Run | Seed | Faults | Limit |
|--:|--:|---|--:|
| 1 | 111 | 3 nodes: 4 kills, 2 stops | 0.5 s |
| 2 | 112 | 3 nodes on ext4 images: loss of power, pause, cut, one-way cut, cut pair, frozen disk | 2 s |
| 3 | 113 | 3 nodes, TLS: two kills of all, and an outage of 15 s | 10 s from the start of the nodes |
| 4 | 114 | 6 nodes: a zone killed; a zone cut; moves | 0.5 s; 2 s; 10 s |
| 5 | 115 | `waybill drill --scenario storm --rate 20000 --shards 2000 --clients 6000` | its own |
| 6 | 116 | `waybill drill --scenario zombie --rate 20000 --shards 2000 --clients 6000` | its own |

Not audited: S3, Kubernetes and the packages, the libraries for Java, TypeScript and Python, the console, and the figures of speed.

# hot-shard-has-no-machine-with-room

**State.** Fixed in part. No answer is wrong.

**Found by** [the second of two runs on 120 machines of two cores](../fleet-after-the-mends.md).

**How it shows.** The hottest counter has 5,500 writes a second from 900 hub servers. Its writes waited up to 13 s with no fault, 14 s when its owner was paused, and 85 s when a zone was then cut off.
The other shards on its three machines waited up to 59 s. The backlog lasted until the load ended, 30 s after the zone's return. The rest of the fleet kept its rate.

**Cause.** [These are its three replicas' figures](../runs/fleet/mended-2/hot-replicas.csv).

1. That shard alone left machine 79 with 3% idle time. The node had 23% of it, the host withheld 26%, and the tunnel and the kernel had the rest. A round took 40 to 200 ms.
   Machine 39's host withheld 40 to 65%. So only machine 119 could carry the shard, and both faults took that one away.
2. Ownership did not stay there even without faults. The shard had been through 16 terms by then, as machine 79 stopped judging itself slow whenever it was rid of the shard, and took it back.
3. At second 618 every node began to merge its first 64 runs of event files. A merge could always go at the store's least speed, which is ten times what these nodes' writes need, and it took a fifth of each machine.
4. Once the backlog stood, copies came at 10,000 a second and more. Reading and refusing those took the time that was left, so rounds took up to 3.5 s, and machine 79 decided as few as 700 writes a second.

The first run's machines had more room, and it ended before the merge. Its longest wait in the same faults was 6.5 s.

**Tried.** The merge [now gives way](merge-starves-a-small-node.md). That can only shorten such a spell, as one write had waited 13 s before it.

On one machine, three nodes shared two cores with 24 spinning programs, under `bench --rate 1000 --hot-rate 8000 --hot-direct --hot-writers 900 --secure`.
The first run's build applied 7,826 and 2,105 hot writes a second, and the second run's build 5,492 in the one run whose total we kept. So both builds can sink, and those runs are too few to rank them.

**The cause that we missed.** In the backlog those owners admitted 16 to 50 calls a round, as admission had not found the rounds' overhead in time. Each write also cost its own packets, and a ping, however far behind the owner was.

**Fix.** Admission takes the host's word for that overhead. The Go library gathers the writes that follow a late one, pings a busy node less, and sends less to a shard that refuses it.
[The design's page](../room-for-a-hot-owner.md) has each change's gain and cost. On the fleet [the longest wait was then 4.7 s](../room-for-a-hot-owner.md#the-fleets-answer), in one run on kinder hosts, and [3.9 s in the next](../fleet-in-format-10.md). On one machine, an owner whose packets leave it hardly any time still passes 10 s in some runs.

**Tests.** `bench/hot-owner` shows it on real processes. `TestAnOverheadThatTheHostSeesIsAllowedForAtOnce`, `TestABusyOwnerThatFallsBehindGetsFewerPackets` and `TestAShardWhoseOwnerHasNoRoomIsSentLess` each fail without their fix.
What is left has no script in `test/known`, as it shows only in some runs, and on a quiet machine.
No expected failure shows what is left, as it needs a crowded machine and shows only in some runs.

# mending-sets-old-nodes-aside

**State.** Fixed. The upgrade itself asks no node of 1.4.0 for a harmed shard. A client or a copy that meets a hole on such a node still sets it aside, as it did before the upgrade.

**Found by** an independent test of the fixes to the store, with planted holes.

**How it showed.** Nodes of 1.4.0 have [holes](../holes.md) in different shards, and one is upgraded. It asks for a copy of a harmed shard. An old owner that meets a hole of its own sets its whole store aside, and the next owner may do the same. Sound shards then stop too.

**Cause.** Version 1.4.0 distrusts its whole store at the first hole, and nothing shows beforehand whether its copy has one.

**Fix.** A replica in which the scrub finds holes serves on while any other member runs 1.4.0, just as it did under that version (`node/harm.go`). Once the last member is upgraded, it is given up and mended, with no restart.
It is given up sooner in two cases, in which 1.4.0 would have set a whole store aside: a read meets one of its holes, or somebody needs a copy of it. So no refill waits for the end of the upgrade. It is also given up if a former member comes back, [whose copy it must not dismiss](recovery-passes-over-a-sound-copy.md).

Meanwhile the node is ready, and `may-stop` lets the next one restart. But `status` names the harmed copies, their shards are not `settled`, and no data that was set aside is deleted.
`status` and `shard recover` also name the nodes that hold such data, before they offer a loss.

| Other way | Why not |
|---|---|
| Take the replica out of service, and ask no old node | To stop the next node would then cost the shard its majority. |
| Keep it as a follower that never owns | If the old member's log is the shorter, nobody can win an election. An old owner would also keep trying to hand the shard to it, and hold up writes each time. |
| Ask an old node for single events by stale reads | The sweep took the same records on each node, so that read is the likeliest to meet a hole. |
| Wait for the whole cluster, and then restart the harmed nodes | They would all restart at once, and stop their sound shards too. |
| Count a member that has never answered as old | A dead node would keep a shard from being mended just when it has fewest copies. Such a member gets 8 s. |

**Cost.** Holes stay until the shard's last member is upgraded, even where an old node has a sound copy. If most copies of a shard are harmed, it then stops until one more is mended. A harmed node asks its fellows for their reports twice a second.
A read that meets a hole meanwhile restarts that node's engine, once for each shard. A checkpoint looks up each of its shards once more.
The files of a harmed shard are copied whenever the node's erasures fall due. At first the store took all their events for garbage, and an independent test saw it rewrite 259 MB four times a minute (`harmed-copy-is-swept-again-and-again`).
To count those events as live was tried, and let the missing ones hide as many erased ones. So they now count only in the estimate of room.

**Tests.** On real nodes, `TestAnUpgradeSetsNoHarmedNodeAside`, in which each node has the only sound copy of some shard, `TestAHarmedOwnerThatMustSendACopyIsMendedAtOnce`, `TestALoneReplicaWithHolesStopsAndIsRecovered`
and `TestNoLossIsOfferedWithoutNamingDataThatWasSetAside`. `TestAShardWithHolesCanStayInUseUntilItIsGivenUp` and `TestTheEventsOfAShardThatStaysInUseAreNoGarbage` in `store`.

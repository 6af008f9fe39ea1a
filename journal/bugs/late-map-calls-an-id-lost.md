# late-map-calls-an-id-lost

**State.** Fixed. No release had it.

**Found by** seed 9200000000031000431, the only one of 15,000 fresh seeds, a thousand of each family, that failed.

**How it showed.** An id carried the lineage of a recovery that its shard's owner had not heard of, even a window later. Its look-up got `EXPIRED`, `LOST`, though that shard was never recovered.
An owner with the newer map would say `NEVER_ARRIVED`. `LOST` claims nothing about the write, so none is doubled, but an outbox ends it as unknown where it could have sent it again.

**Cause.** To that owner, a recovery that it has yet to hear of looks like one of a history that was given up. `once.LookUp` waits for a window and then takes it for the second, as an outbox would otherwise wait for as long as outcomes are kept.

**Fix.** Peers that have the map say so in each packet, and name the run of this node that answered the recovery. An id of that recovery now gets `RESTORING` for as long as the map is late.
An owner that has heard from no such peer, or has restarted since it answered, still can't tell.

**Test.** `TestOwnerWithALateMapCallsNoIDLost` in the simulator.

# late-map-calls-an-id-lost

**State.** Open. No fix has been tried.

**Found by** seed 9200000000031000431, the only one of 15,000 fresh seeds, a thousand of each family, that failed.

**How it showed.** An id carried the lineage of a recovery that its shard's owner had not heard of, even a window later. Its look-up got `EXPIRED`, `LOST`, though that shard was never recovered.
An owner with the newer map would say `NEVER_ARRIVED`. `LOST` claims nothing about the write, so none is doubled, but an outbox ends it as unknown where it could have sent it again.

**Cause.** To that owner, a recovery that it has yet to hear of looks like one of a history that was given up. `once.LookUp` waits for a window and then takes it for the second, as an outbox would otherwise wait for as long as outcomes are kept.
An owner that could ask the catalog would know.

**Test.** `test/known/late-map-calls-an-id-lost`, which is expected to fail.

# four-replicas-lose-a-zone

**State.** Fixed.

**Found by** [an independent test](../runs/settings-and-stale-reads.md).

**How it showed.** In three zones, `config set replicas 4` asked for no word, and `status` said `healthy`. The loss of a zone, which 3 replicas outlive, then stopped 21 of 64 shards.

**Cause.** More replicas were always taken for more safety.

**Fix.** Such a change needs `--keep-less`. So do 5 replicas if three would share a zone. `status` names the shards that depend on one zone, as after a `shard move`. It does not if no placement could do better, as after the drain of a whole zone.

**Tests.** `TestABadSettingChangesNothing` and `TestShardsThatNeedOneZoneAreNamedIfTheyCouldDoBetter`.

# four-replicas-lose-a-zone

**State.** Fixed.

**Found by** [an independent test](../runs/settings-and-stale-reads.md).

**How it showed.** In three zones, `config set replicas 4` asked for no word, and `status` said `healthy`. The loss of a zone, which 3 replicas outlive, then stopped 21 of 64 shards.

**Cause.** More replicas were always taken for more safety.

**Fix.** Such a change needs `--keep-less`. So do 5 replicas if three would share a zone. `status` still does not tell of shards that depend on one zone, as after a drain or a `shard move`.

**Test.** `TestABadSettingChangesNothing`.

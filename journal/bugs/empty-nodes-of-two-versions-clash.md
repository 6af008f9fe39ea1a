# empty-nodes-of-two-versions-clash

**State.** Fixed.

**Found by** an independent test of 1.4.0.

**How it showed.** In the midst of an upgrade, the first founder and an upgraded node both started on empty directories. The second exited over `--copy-rate`, which nobody had given, and `shard recover` then lacked its answer.

**Cause.** An empty node compared its settings with those of an empty first founder, although they count only for a new cluster. The default had changed between the versions.

**Fix.** Other settings end a node only if every founder answers, and all are empty. Otherwise it goes on looking for the map. `init` still refuses them.

**Test.** `TestOtherSettingsStopNoEmptyNodeOfAnOldCluster` in `control/catalog`.

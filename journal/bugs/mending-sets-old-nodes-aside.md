# mending-sets-old-nodes-aside

**State.** Open. Nothing is deleted, but the whole cluster can stop until an operator salvages the data.

**Found by** an independent test of the fixes to the store, with planted holes.

**How it shows.** Nodes of 1.4.0 have [holes](../holes.md) in different shards, and one is upgraded. It asks for a copy of a harmed shard. An old owner that meets a hole of its own sets its whole store aside, and the next owner may do the same. Sound shards then stop too.

**Cause.** Version 1.4.0 distrusts its whole store at the first hole, and nothing shows beforehand whether its copy has one.

**What is fixed.** `status` and `shard recover` used to offer a loss without a word of the folders that had sound copies. Both now name the nodes that hold such data. Beside damage, they also name those that are too old to say. `TestNoLossIsOfferedWithoutNamingDataThatWasSetAside` shows the first part on real nodes.

**To try.** Ask no node of 1.4.0 for a copy. That alone would stall the upgrade: the first upgraded node would stay damaged, so stopping the next would cost its harmed shards their majority. An old owner may also send a snapshot unasked, once a replica is far behind.

[Filling in single events](../holes.md#filling-in-single-events) does not help, as an old node can't give those either. What is left to try is to keep a replica with holes in service as a follower, which logs and applies but never owns,
until an upgraded node can mend it. `/readyz`, `status` and `may-stop` would then need a state between healthy and damaged. A shard whose only sound copy is on the last old node would stop while that one restarts.

**Test.** `test/known/mending-sets-old-nodes-aside` is expected to fail.

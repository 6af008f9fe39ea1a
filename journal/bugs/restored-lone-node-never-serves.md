# restored-lone-node-never-serves

**State.** Fixed.

**Found by** an independent test of the operator's tools, after 1.0.0.

**How it showed.** A backup was restored into one founder with the default `--replicas 3`. The verb said that the cluster serves, and every call got `UNKNOWN` for good.

**Cause.** A new generation stays closed until it has a majority of `--replicas` voters, which a cluster with fewer nodes never gives it.

**Fix.** It waits for no more voters than the cluster has nodes.

**Cost.** When such a cluster grows, a shard is closed while its new replicas are filled.

**Test.** `TestARestoredClusterServesWithFewerNodesThanReplicas` in `test`.

# sidelining-splits-the-map

**State.** Fixed. No release has it.

**Found by** an independent test of [sidelining](../sidelining.md).

**How it showed.** n3 is sidelined, n2 goes down, and n1's volume is snapshotted. n3 returns, and n1 and n3 acknowledge a `config set`. While n3 is down again, n1 and n2 reboot, n1 on the snapshot.
Their catalog lacked the edit, and took another. n3 came back with a different map of the same revision, and `status` said healthy.

**Cause.** The catalog's member waited for its peers' marks only while the disk was in doubt. The replicas now lift that doubt without a sidelined voter, but the catalog sidelines nobody.

**Fix.** The disk notes whom its doubt was lifted without. The member waits for those of them that have seats, also after a restart (`core/doubt.go`).

**Cost.** As before sidelining, a reboot of one member's node while another's is away stops a catalog of three, until that is back or done without. The shards serve.

**Test.** `TestCatalogMemberWaitsForASidelinedNode` in `test`.

**Since.** [Sidelining was taken out](../no-sidelining.md), and this fix and its test went with it.

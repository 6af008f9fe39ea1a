# old-cluster-without-a-catalog-is-not-retired

**State.** Fixed. No release had the feature.

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore, four of seven old nodes came back with their backup, but with too few seats for the catalog. Their shards went on applying ids that the new cluster refused, and the backup said nothing.

**Cause.** The backup retired the cluster only by an edit of the map. Shards serve without the catalog.

**Fix.** The backup first tells each node that it reaches, and that node serves nobody until its map changes. The backup says so, and repeats both steps until the edit is made.

At first one try at the edit could take minutes, and an independent test restarted the nodes meanwhile. A try now ends after five seconds.

**Cost.** One more request to each node. A node that restarts meanwhile serves until the backup's next try, for up to ten seconds.

**Test.** `TestAReplacedClusterIsClosedThoughItsCatalogIsDown` in `test`.

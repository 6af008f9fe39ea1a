# closed-old-cluster-serves-after-restarts

**State.** Fixed. No release had it in this form.

**Found by** an independent test of the fix for [old-cluster-without-a-catalog-is-not-retired](old-cluster-without-a-catalog-is-not-retired.md).

**How it showed.** A replaced cluster's nodes had been closed by its backup, and were restarted. They then applied writes for over 44 s.

**Cause.** The backup was still busy with one call to the dead catalog, and so did not close them again.

**Fix.** That call ends after five seconds. In the test's script, the last write then applied 7 s after the restarts.

**Cost.** None.

**Test.** The project has none for the restarts. `TestAReplacedClusterIsClosedThoughItsCatalogIsDown` in `test` covers the closing.

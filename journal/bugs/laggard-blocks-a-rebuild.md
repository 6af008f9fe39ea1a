# laggard-blocks-a-rebuild

**State.** Fixed.

**Found by** an independent test of the fix of [stray-map-far-ahead](stray-map-far-ahead.md), which caused it.

**How it showed.** A node missed some edits under format 5, and the upgrade. It returned while the catalog was down, and refused the newer map. `catalog rebuild` said that it had edits which the others lacked.

**Cause.** A trail begins at the upgrade, so an earlier map passed for a fork.

**Fix.** A map that has no series, and is from before the start of a trail that was never cut, counts as an ancestor (`catalog/trail.go`). One with a series was edited since the upgrade, and still must be in the trail.

**Cost.** A fork from before the trail goes unseen, as it did in the older formats. Once a trail has been cut, after 256 series, such a laggard must be stopped for a rebuild.

**Test.** `TestMapsWithoutASeriesBlockNoRebuild` and `TestEditSinceTheUpgradeIsMissedByATrailThatBeginsLater` in `internal/control/catalog`.

# rebuild-refused-on-an-older-map

**State.** Fixed.

**Found by** an independent test of the fix of [stray-map-far-ahead](stray-map-far-ahead.md), which caused it.

**How it showed.** The catalog was down across the upgrade from format 7. Every node refused `catalog rebuild`, even alone, and named itself as having edits that it lacked.

**Cause.** A map of an older format has no series, nor has the first map of a charter. Trails name such a map by its digest, but the greeting gave 0.

**Fix.** The greeting has the map's stamp, as trails do (`catalog/found.go`). It costs nothing.

**Test.** `TestMapsWithoutASeriesBlockNoRebuild` in `internal/control/catalog`.

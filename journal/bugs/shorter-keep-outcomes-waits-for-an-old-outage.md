# shorter-keep-outcomes-waits-for-an-old-outage

**State.** Fixed.

**Found by** an independent test of the settings.

**How it showed.** After a restart of the cluster, a shorter `keep-outcomes` freed nothing until that restart was as old as the old setting.

**Cause.** The outage had taken the one gap that the shortening needed. A second shortening waited for the first in the same way.

**Fix.** That of [second-shortening-drops-outcomes-early](second-shortening-drops-outcomes-early.md).

**Test.** `TestAShorteningWaitsForNoEarlierOutageOrShortening` in `internal/engine/once`.

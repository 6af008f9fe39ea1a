# trimmed-events-outlive-conversion

**State.** Fixed. No release had it.

**Found by** [an independent test of the store](../runs/store.md), after 1.1.0.

**How it showed.** Long after `erase-within`, the tables of each node had over 5,300 events that were trimmed before the upgrade. No read returned them, but copies carried them to other nodes.

**Cause.** A cut of the older layout covers only whole stretches. Conversion copied the trimmed start of a stretch, with no cut that would ever remove it.

**Fix.** Package `legacy` leaves out what lies before the head's first position. That serves old backups too.

**Test.** `TestTheTrimmedEventsOfAStretchAreLeftOut` in `storage/legacy`.

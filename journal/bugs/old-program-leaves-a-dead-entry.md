# old-program-leaves-a-dead-entry

**State.** Fixed from this release on.

**Found by** an independent test of the operators' tools, after 1.0.0.

**How it showed.** An old program that joins after `upgrade finalize` adds its name to the map, and only then exits over the format.

**Cause.** The format was checked when the node opened its data, after it had enrolled.

**Fix.** It is checked in the edit that enrols. 1.0.0 can't be changed. We could refuse it the map, but it would then wait for ever where it now exits, also on a node that is listed.
Its entry holds nothing and is given nothing. The new program takes it over, or `node remove` removes it.

**Cost.** None.

**Test.** `TestProgramThatIsTooOldDoesNotJoin` in `internal/control/catalog`.

# untimed-shard-hides-a-record

**State.** Fixed.

**Found by** reading the fix of [expired-record-in-a-start](expired-record-in-a-start.md). It was not seen on real nodes.

**How it showed.** In tests of the two packages. Just after an upgrade from below format 5, a start from the records, or a list, left out a record that was still to live. A consumer would not have had it later either.

**Cause.** Both took a record for gone once the shard's odometer had passed its deadline. But until a shard's first entry after that upgrade, it has no odometer, and that entry may start it further back.

**Fix.** Such times prove nothing (`record.Lapsed`). A start gives the record, and a list asks its owner.

**Cost.** Until that entry, which an owner logs at once, a start may give a record whose erasure is its next change.

**Tests.** `TestACopyHasARecordWhoseDeadlineAnUpgradeMayPutOff` and `TestARecordWhoseDeadlineAnUpgradeMayPutOffIsLeftToItsOwner`.

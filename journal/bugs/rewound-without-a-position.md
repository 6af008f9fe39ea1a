# rewound-without-a-position

**State.** Fixed.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** A consumer takes a cursor in a cluster that was once restored, on a history that has had no event since.
After one more restore that cursor gets REWOUND with no position, which tells the consumer to start from the first event.
The documents allow that only for a cursor from before two restores.

**Cause.** A history notes its lineage only when it gets an event. One that had none in the cursor's lineage could not tell that this came between.

**Fix.** A shard's summary has the lineage that it was founded from. What a history has inherited, it had in that one too.

**Cost.** Up to 11 bytes in the summary of a shard that was restored or recovered. It needs format 4, so it holds for restores and recoveries after `upgrade finalize`.

**Test.** `TestACursorKeepsItsPositionInASecondRestore` in `test`.

# console-misreports-disputes

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** The console showed nothing for the look-up of a write with a `delete`, and "No record" for one whose shard had no owner.

**Cause.** The page took every result for text, and every status but 200 for a missing record. It also trimmed the client's name.

**Fix.** It does none of those.

**Cost.** None.

**Test.** `TestConsoleSettlesADisputeAboutHostileText` in `test`.

# suspended-few-erase-records

**State.** Fixed.

**Found by** an independent test of the fixes for ties, which had missed it.

**How it showed.** Three nodes of five were down, and the other two were suspended for 50 s. A record then got 60 s to live. The three returned, all restarted, and it was erased after 16 s.

**Cause.** That of [mended-slow-clocks-erase-records](mended-slow-clocks-erase-records.md).

**Fix.** The same.

**Test.** The same.

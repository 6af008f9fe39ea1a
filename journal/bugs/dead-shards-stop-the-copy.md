# dead-shards-stop-the-copy

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** With 2 of 5 nodes down, a consumer that started from the records lacked 409 of 605 readable ones after 40 s.

**Cause.** The first 32 shards that were still to be copied had all the turns, whether or not anybody served them.

**Fix.** A pass that finds some of them unserved asks all that wait, and gives the turns to those that answer. Unserved shards keep their keys in the cursor, up to 512.

**Cost.** While shards are dead, a pass of a copy takes two more rounds of queries.

**Test.** `TestShardsWithoutAnOwnerHoldUpNoCopy`.

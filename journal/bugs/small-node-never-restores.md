# small-node-never-restores

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** With `--memory 256MiB`, and shards that each took over 20 s to send, a restore never got one in.

**Cause.** The verb sends a node eight shards at once, and a small one has places for fewer. A refusal as busy cancelled the shards under way.

**Fix.** Those go on, and a round that got somewhere is no failure: see [slow-bucket-never-saves-or-restores](slow-bucket-never-saves-or-restores.md). The case that showed it now restores, in three minutes.

**Cost.** None.

**Test.** None of its own yet.

# raise-counts-a-second-gap

**State.** Fixed. No release had it.

**Found by** the simulator's seeds that change settings, in about one of a thousand or fewer.

**How it showed.** After two outages or leaps of time, and then a raise of `keep-outcomes`, an `EXPIRED` answer lacked `original` for an id that was seconds old.
Outcomes from before the second gap also went early by up to its length, though never before their old time.

**Cause.** A shard's times remembered one gap. The next looked like outcomes that were already being kept for longer.

**Fix.** They have the sum of the later gaps too. That costs an entry a few bytes, only after a second gap.
A first version cost a byte after any gap. With it, the load's seed 1359, which keeps its limit of 10 s narrowly, waited 10.7 s.
No rule could work it out from the old fields: a second gap and a raise of the same length leave just what one gap under the longer setting does.

**Test.** `TestKeepingMoreAfterTwoGapsCountsNeither` in `engine/once`.

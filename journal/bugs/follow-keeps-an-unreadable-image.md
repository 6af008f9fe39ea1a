# follow-keeps-an-unreadable-image

**Found by** an independent test of the operator's tools.

**How it showed.** Each read of one image at the destination gave EIO. `backup --follow` said "trying again" every ten seconds, copied nothing again, and went on calling cuts saved that did not restore.

**Cause.** Only a missing object or a wrong hash counted as damage. Any other failure meant "could not find out", which had no effect on the cuts, and the reading never got past that object.
For the same reason an unreadable bookmark ended all reading back, an unreadable last manifest ended the backup at each start, and a restore did not go on to another series.

**Fix.** Every read of an object goes through `archive/read.go`. An object is broken if it fails eleven times over five seconds as damaged media do (`bucket.MayBeDamage`), and the destination serves the series' receipts before and after each of the last ten.
Any other failure of a reading has no cut called saved until a reading gets further (`taker.stuck`).

**Not chosen.** To count every lasting error as damage: a slow link times out on large objects alone, and S3 throttles by prefix, so `backup verify` would condemn sound backups.
To ask a manifest whether the destination answers: neighbours share bad sectors, and each would then hide the other's.

**Cost.** Five seconds for each read of such an object. A passing failure during a reading has no cut called saved for about ten seconds. Storage that serves names and empty objects but no data for five seconds has shards copied again without need.
A file whose very inode is unreadable still fails the listing of its folder, and so the pruning, until it is moved away.

**Tests.** In `backup`: `TestAnObjectThatAloneCannotBeReadIsDamaged`, `TestAnOutageIsNoDamage`, and `TestNoCutIsCalledSavedWhileReadingBackFails`, whose fault was EIO and is now a lack of rights, as EIO is now mended.
In `bucket`: `TestOnlyARefusalOfTheObjectItselfMayBeDamage`.

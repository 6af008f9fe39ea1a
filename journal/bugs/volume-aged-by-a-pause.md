# volume-aged-by-a-pause

**State.** Fixed, in every format. [A case with a copy](copy-aged-by-a-pause.md) was found and fixed later.

**Found by** the simulator: seed 35000000000000206 at `c37c6f4a`.

**How it showed.** An entry left one node's long log 1.4 s before `keep-log` was over. The node had been paused for 2.5 s.

**Cause.** The long log's clock follows the node's stopwatch. After a pause the stopwatch stands still until the node has the time again, and then catches up.
In that seed it read 7.5 s for some hundred milliseconds after the node woke at 10.1 s. A volume that was written meanwhile got the old reading, and so aged by the whole pause at once.
A copy that arrived meanwhile was dated in the same way. The error was at most the 4 s that the stopwatch can catch up.

**Fix.** `core.age` tells the log how far the present moment may be ahead of the stopwatch, and new volumes are stamped that much later. If the stopwatch never catches up, such a volume stays up to 4 s longer.

**Tests.** `TestVolumeWrittenJustAfterAPauseIsKeptItsFullTime` in `engine/core` fails without the fix. The seed passes at its commit once the fix to the checkpoint's stamp is applied there; later commits play it differently.
Three scripts for the simulator did not show the bug, because their paused node had the time again before it applied a new entry.

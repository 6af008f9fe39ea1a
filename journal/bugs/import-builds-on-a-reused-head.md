# import-builds-on-a-reused-head

**State.** Fixed. No release has it.

**Found by** the simulator's seeds with [imports](../import.md), when they first ran.

**How it showed.** An imported record had a head of over 256 bytes. One of its events got the position 1, where the file had 5. The import reported no error.

**Cause.** The owner applies each event of a piece as a change of its own, and built each change on the head that the cache had given it. But the previous change had let the cache take that memory back.

**Fix.** The owner copies the head before it begins a piece (`takePiece` in `owner/import.go`). That costs one copy for each piece.

**Test.** `TestImportSeeds` in `internal/verify/sim`. Without the fix, ten of its first 36 seeds fail.

# import-takes-its-own-room

**State.** Fixed. No release has it.

**Found by** the simulator's seeds with [imports](../import.md) and tight limits.

**How it showed.** An import never finished, and the clients of its shard got no answers. No answer was wrong.

**Cause.** To check a piece's seqs, the owner opened an entry and read its time, before the piece's head had been read from the store.
With little room for pending bytes, that entry took the room which the piece then waited for. Meanwhile the cache lost the head, and it all began again.

**Fix.** The owner reads the time without opening an entry (`decodePiece` in `owner/import.go`).

**Test.** `TestImportSeedsThatOnceFailed` in `internal/verify/sim` fails without the fix. The family's first hundred seeds do not show the bug.

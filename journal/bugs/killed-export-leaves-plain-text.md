# killed-export-leaves-plain-text

**State.** Fixed.

**Found by** the fix of [piped-export-leaves-plain-text](piped-export-leaves-plain-text.md), which left it.

**How it showed.** After SIGKILL or a crash, `waybill export --from ENCRYPTED` left decrypted shards in `--scratch`.

**Cause.** Each shard is read through a scratch store, whose files had names until the export removed them.

**Fix.** The store gets a file system whose names are in memory. Each file's bytes are in one that is unlinked before its first write (`backup/nameless.go`), so the kernel frees it. The handling of signals that tidied up is gone.
To encrypt the files under a key in memory would have left gigabytes of litter, and a store wholly in memory can't take a large shard.

**Cost.** One descriptor for each table of up to eight scratch stores. An interrupt now ends the export at once, with no message. A kill at the wrong moment leaves an empty file. Freed blocks are not overwritten, as before.

**Test.** `TestAnExportThatIsCutShortLeavesNothingInTheClear` in `test`.

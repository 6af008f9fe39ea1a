# moved-go-outbox-overwrites-another

**State.** Fixed.

**Found by** an independent test of the clients, which also gave the fix.

**How it showed.** The folder of an open Go outbox was renamed, and a second program opened a new outbox at the old path. Nine puts succeeded, no call failed, and four applied.

**Cause.** Each change opens a file by its path, while the locks stay on the renamed files. So the first program wrote into the second's files, at its own offsets.

**Fix.** Before each change, the path must still name the file that is locked. Otherwise the put fails, as it does in the other three libraries.
A rename and a new outbox that both fall between that check and the opening of the file still pass it.

**Cost.** Two `stat` calls for each file and commit, beside its sync.

**Test.** `TestALogWhoseFolderWasMovedLeavesItsSuccessorAlone` in `client/outbox/internal/mirror`.

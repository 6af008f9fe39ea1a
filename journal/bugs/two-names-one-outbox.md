# two-names-one-outbox

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** "One process may have the file open", but the lock is on Path+".lock", and not on the file. A second process that
reaches the same file by a symbolic link opens it too, and both give the queued writes ids of their own.

**Cause**, by the lines of 1.0.0. client/outbox/internal/mirror/mirror.go:40 locks `path + ".lock"`, and never resolves the path or locks the file. The second process finds its ".copy" gone and mends it (80-87), so it looks like plain damage.

**Fix.** None has been tried yet.

**Test.** `test/known/two-names-one-outbox`, which is expected to fail.

# two-names-one-outbox

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** "One process may have the file open", but the lock is on Path+".lock", and not on the file. A second process that
reaches the same file by a symbolic link opens it too, and both give the queued writes ids of their own.

**Cause.** Only a side file was locked, under the name as it was given. A rewrite also renamed over a link, and left the real file behind.

**Fix.** The path is resolved first, and both files are locked themselves. A rewrite locks the new file before it takes the old one's place.

**Cost.** Two more open files.

**Test.** `TestALogIsOpenOnceByWhateverName` and `TestARewriteThroughALinkReachesTheRealFile` in `client/outbox/internal/mirror`.

# blanked-tail-loses-writes

**State.** Open.

**Found by** an independent test of the second round of fixes to restarts.

**How it showed.** A cluster of one node acknowledges some 20 collections of 40, and is killed. The last page of its log then reads as zeros.
Its machine stays up, so the node's own mark shows that the log was synced further. It serves a lower total all the same, and is "healthy".
COUNT=3 does the same to three nodes. With CONTROL=1 no page is touched.

**Cause.** a blank sector passes for a torn write (journal/log-end.md), so `doubtDisk` is not called. But the kept mark is beyond the log's end: internal/storage/identity/kept.go:29 only sets `InDoubt` for that, and not `Cut`,
and with one replica the doubt lifts at once. That branch also serves a cluster that is put back on purpose, which looks the same if the run is the same; a fix must choose. After a reboot nothing can show it.

**Fix.** None has been tried yet.

**Test.** `test/known/blanked-tail-loses-writes`, which is expected to fail.

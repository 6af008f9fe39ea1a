# last-prints-more

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** `waybill history --last N` is to "print only so many of the newest events". It reads those only to learn the first
position, and then reads again from there to the end. On a history that is being written, it prints more.

**Cause**, by the lines of 1.0.0. cmd/waybill/history.go:97-104 keeps only the first position of the page that `Last` gave, and lines 58-85 read again from there to the end, bounded by --limit only.

**Fix.** None has been tried yet.

**Test.** `test/known/last-prints-more`, which is expected to fail.

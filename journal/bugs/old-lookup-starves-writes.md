# old-lookup-starves-writes

**State.** Open.

**Found by** an independent test of reads, after 1.0.0.

**How it showed.** Nobody is hostile. One reader keeps 1,100 small reads of histories open on each node, and writes beside it take 0.1 s.
Then somebody looks up 60 ids that are twelve hours old, as for a dispute. A look-up is admitted by its seq, and reads
borrow the rank of the oldest call that waits, and hand it on to each other. So from then on every read goes before every
write, long after the look-ups have been answered.

**Cause**, by the lines of 1.0.0. internal/engine/admission/allowance.go:76 ranks a look-up by the seq that it asks about, which may be a day old. If it is
left waiting for one round, allowance.go:81 gives each new read that rank plus 2 s. Those reads are then the oldest, and hand the
rank on, so it gains only 2 s for each turn of the queue, and stays ahead of all writes until the queue drains.
`standing` (allowance.go:88) guards against reads alone doing this, but not against a rank that starts hours back.

**Fix.** None has been tried yet.

**Test.** `test/known/old-lookup-starves-writes`, which is expected to fail.

# old-lookup-starves-writes

**State.** Fixed.

**Found by** an independent test of reads, after 1.0.0.

**How it showed.** Nobody is hostile. One reader keeps 1,100 small reads of histories open on each node, and writes beside it take 0.1 s.
Then somebody looks up 60 ids that are twelve hours old, as for a dispute. A look-up is admitted by its seq, and reads
borrow the rank of the oldest call that waits, and hand it on to each other. So from then on every read goes before every
write, long after the look-ups have been answered.

**Cause.** Admission ranked a look-up by the seq that it asked about, which may be a day old. Reads that came while it waited borrowed that rank, and handed it on.

**Fix.** A look-up is ranked as any other read.

**Cost.** None.

**Test.** `TestALookUpOfAnOldIDGoesAheadOfNoWrite` in `admission`.

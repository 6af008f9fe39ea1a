# last-prints-more

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** `waybill history --last N` is to "print only so many of the newest events". It reads those only to learn the first
position, and then reads again from there to the end. On a history that is being written, it prints more.

**Cause.** The verb kept only the first position of the newest events, and read from there to the end.

**Fix.** It prints what `Last` gave, and refuses a count that is not from 1 to 1,000.
The first fix read the end and the events apart, and an independent test of it found that a trim in between made it print too few.

**Cost.** None.

**Test.** `cmd/waybill/testdata/script/truth.txtar`.

# one-slewing-clock

**State.** Fixed.

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** One machine of five has its wall clock a minute behind, and its time daemon mends that by slewing: both of its
clocks run a twelfth fast, which is chrony's default limit. Whatever time that node logs, every other node jumps to.
So cluster time runs 7% fast, away from all five wall clocks: a record is erased before its time to live is over,
and a retry gets EXPIRED inside the window.

**Cause**, by the lines of 1.0.0. internal/engine/clock/clock.go:175. The fast node logs its time as an owner (owner/pending.go:84), and every node jumps to `logged` at once. So it never
strays by the 0.5 s of :157, and steering (:160) takes back only 1%. Cluster time runs at the rate of the FASTEST monotonic clock among owners, less 1%.

**Fix.** Nodes no longer jump to a time that is only a little ahead in some log, so the fast node strays and is put back by the majority. Ids and records expire by the time that a majority has read. [The design](../wrong-clocks.md) has the rest.

**Cost.** None beyond that page's.

**Test.** `TestOwnersClockIsSlewed` and `TestCutOffOwnersClocksGoWrongTogether` in `internal/verify/sim`, and the seeds.

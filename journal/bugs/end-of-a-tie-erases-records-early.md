# end-of-a-tie-erases-records-early

**State.** Fixed, in format 4.

**Found by** looking for [the mistake with outcomes](end-of-a-tie-drops-outcomes-early.md) elsewhere.

**How it showed.** After an outage, two nodes of three start, one on a slow clock, so the time is behind. A record is given 80 s to live. The third node returns, the time jumps by 44 s, and the record is erased that much early.

**Cause.** Its deadline was made from a time that was behind, and the jump counted as part of its life.

**Fix.** A skip says from when the time may have been behind (`engine/clock/skip.go`). A deadline that was set between then and the jump is put off by it. [Skips are kept for good](second-jump-forgets-the-first.md), as records may last for years.
To add the doubt to each deadline as it is set was turned down: beside one fast clock, with a node down, records would then live on by any length, though the time never jumped.

**Cost.** Such a record is served after its `expiresAt`, by up to the jump. That [may also happen](one-fast-clock-revives-old-ids.md) if the time was right, after a start of all while one clock was fast and a node was down. From then on, heartbeats are about 35 bytes longer.

**Test.** `TestATieCostsNoRecordItsLife` in `internal/verify/sim`, whose seeds now hold each record to its life in true time.

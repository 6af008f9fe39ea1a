# batch-reads-stop-writes

**State.** Fixed.

**Found by** an independent test of tokens' limits.

**How it showed.** One narrow token kept eight `POST /v1/records` with `last` open at each node, for records of 128 histories. Other names' writes waited for 15 to 30 s.

**Cause.** A record's events were charged as one page, though they take up to 128 reads. Admission let in hundreds, which took all 32 threads that read the store and starved the rounds. Each was read twice, as its first admission had room for only a small page. Stale reads did the same without admission.
Their memory came back one page at a time, and each went to the shard that had waited longest, so the half of a round that is for names' turns got none.

**Fix.** By [the one rule](../fair-shares.md). The head tells what the events will cost. A read of over ten pages' worth, strong or stale, waits in its name's line for one of a few jobs, and is skipped if its call has ended (`core/load_long.go`). One that can't fit a small page is not read for it.
Admission keeps half of the memory for names' turns too, and a whole page costs its name more of a turn. Stale reads that wait for room take turns by name.

**What was tried.** Jobs of 256 pages kept other names' writes under 0.2 s, but cost honest batch reads a third of their rate. With 1,024 they got 107 and 52 answers in two spans, where they had 115 and 44. Those are single runs on a crowded machine.
To raise such a read's work in admission was not built: an honest batch of 256 would then overfill the queue.

**Cost.** At most 24 such jobs run at once, and two on a machine with one processor. That may slow them on a cold disk, which was not measured. A round may admit one large call more than its room.

**Test.** `TestSendersTakeTurnsAtAFewLongReads` in `core`, `TestTheEventsOfManyHistoriesAreReadOnceAndInTurn` in `owner`, `TestSlowPagesThatFillTheMemoryDoNotHoldUpANewcomer` in `admission`, and `TestAFloodOfReadsKeepsNoOtherNameWaiting` in `stale`.

# idle-readers

**State.** Open.

**Found by** an independent test of reads, after 1.0.0.

**How it showed.** Three nodes with default settings are 50 ms of round trip apart, which counts as room. 10,000 consumers wait on a feed that gets no event.
Each asks again every 2 s, and until it is confirmed is charged for the largest page that it could get. That uses up the bytes that admission
allows, so writes to other records of that shard (an eighteenth of a light load) queue for seconds behind readers that have nothing to read.

**Cause**, by the lines of 1.0.0. a waiting read is free only once it is parked. Every 2 s it is asked again, and must first be admitted and confirmed by a majority (internal/engine/owner/owner.go:120).
Meanwhile it is charged 576 KiB, the largest page (internal/model/call/charge.go:59; the library asks for 1,000 events, client/feed.go:58), although it will return nothing.
Admission allows a node 102 MiB in progress and a shard half (internal/engine/admission/queue.go:60, 138-146): about 90 such reads a round trip, or 1,800 a second at 50 ms, where 10,000 readers make 5,000.
The rest queue, and writes queue behind them (allowance.go:30, `s.Holds()`), until they are refused as OVERLOADED after 3 s and come again with an older seq.

**Fix.** None has been tried yet.

**Test.** `test/known/idle-readers`, which is expected to fail.

# idle-readers

**State.** Fixed.

**Found by** an independent test of reads, after 1.0.0.

**How it showed.** Three nodes with default settings are 50 ms of round trip apart, which counts as room. 10,000 consumers wait on a feed that gets no event.
Each asks again every 2 s, and until it is confirmed is charged for the largest page that it could get. That uses up the bytes that admission
allows, so writes to other records of that shard (an eighteenth of a light load) queue for seconds behind readers that have nothing to read.

**Cause.** A waiting read is asked again every 2 s, and must then be admitted and confirmed. Meanwhile it was charged 576 KiB, for the largest page.
That let a shard take about 90 of them a round trip, and its writes queued behind the rest.

**Fix.** A read that may wait is charged for no page until the owner finds that it has events. It is then admitted again, with the full charge.

**Cost.** Such a read passes admission twice. If its event comes while it is being confirmed, or its head is not in memory, it is confirmed twice too.

**Test.** `TestAnIdleReaderIsChargedForNoPage` in `owner`.

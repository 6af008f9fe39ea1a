# slow-table-stops-changes

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** With a trigger of 3 ms a row and a backlog of 60,000, no row ever committed.

**Cause.** The verb asked for the largest pages, gave each a minute, and then tried the same again. Kafka's transactions had only the driver's 40 s.

**Fix.** `sink.Pace` starts pages at 64 KiB, and adds a quarter after each quick one. A failure of any kind shrinks them. A time-out also doubles the time, as no page is smaller than an entry of the log. Both destinations are told that time.
To shrink only after a failure would cost every run a minute. The library does not do this by itself, as it would starve a consumer whose time for a page is long whatever the size.

**Cost.** Catching up reaches the largest pages after about 20. A destination that hangs is given up later each time, up to 14 minutes.

**Test.** `TestATableThatTakesOnlySmallPagesGetsEveryChange`, `TestPagesComeToFitAnyDestination` and `TestKafkaGivesAPageAsLongAsTheVerbDoes`.

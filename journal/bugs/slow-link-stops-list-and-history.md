# slow-link-stops-list-and-history

**State.** Fixed.

**Found by** reading, after [the same in `changes`](slow-link-stops-the-verb.md).

**How it showed.** On a link of 200 kbit/s, `waybill list` and `waybill history` timed out on half a megabyte, however often they ran.

**Cause.** `--timeout` also ended a page that was arriving, and the next run asked for the same one.

**Fix.** A verb goes on past its timeout while one connection brings 8 KiB in each third of it. That covers `history --last` and `get` too. Refusals and pongs are too few bytes, and an answer may begin again only five times.
To start small and grow, as `changes` does, was not built: these pages are bounded by a count, so large records after small ones would stop each run at the same place.

**Cost.** A verb may outlast its `--timeout`. A link under 13 kbit/s still needs a longer one. Where a page of `list` takes over 35 s, the library first spends that long on it, and then asks for a quarter.

**Test.** `TestAVerbWaitsForAPageThatIsStillArriving` and `TestOnlyALargeAnswerOutlastsTheTimeout`.

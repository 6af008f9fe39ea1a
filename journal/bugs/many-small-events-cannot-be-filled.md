# many-small-events-cannot-be-filled

**State.** Fixed. No release had it.

**Found by** an independent test of the filling of [holes](../holes.md#filling-in-single-events).

**How it showed.** Each copy of a shard lacked one of two histories with 140,800 events of four bytes. No copy was mended, and `shard recover` failed too.

**Cause.** A page of events for another copy was bounded by their texts alone. With their clients and positions, it passed the limit on a reply between nodes.

**Fix.** A page has at most as many events as a page of a history.

**Cost.** A long hole takes a round trip for each 1,000 events.

**Test.** `TestAPageOfRemainingEventsIsBoundedByTheirNumber`. The tester's story on real nodes now ends with all copies mended.

# settled-with-a-seat-too-few

**State.** Fixed, with [all-clear-on-two-seats](all-clear-on-two-seats.md), whose first case it is.

**Found by** an independent test of the operator's tools.

**How it showed.** `node remove` of a dead node returned while the catalog had two seats of three, and every shard was `settled`. The loss of one disk just then left the catalog down until `catalog rebuild`.

**Cause.** `settled` went by the seats that the map had, however few.

**Fix.** The survey counts the seats, and no shard is `settled` while one is lacking (`survey/safe.go`). `node remove` is itself no all-clear: wait for `settled`, or for `status` to be healthy.

**Cost.** None beyond that page's.

**Test.** `TestNoAllClearWhileTheCatalogIsShortOfAVote` in `internal/control/admin`.

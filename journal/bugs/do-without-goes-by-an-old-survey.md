# do-without-goes-by-an-old-survey

**State.** Fixed.

**Found by** `TestRehearsedDiskOverrulesNobody`, once in CI.

**How it showed.** `node do-without n3` refused, as "n3 runs", just after n3 had been killed.

**Cause.** One survey of the nodes serves all callers for 100 ms, and `status` had just taken one. By reading, the verb could also miss a node that had just returned.

**Fix.** It takes a survey of its own (`admin/dowithout.go`).

**Cost.** A survey for each of its polls.

**Test.** That test now asks for the status just before the kill. It then failed 24 of 24 times without the fix.

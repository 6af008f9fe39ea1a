# slow-syncs-pass-ten-seconds

**State.** Open.

**Found by** an audit, before 1.0.0.

**How it showed.** With syncs of 1 to 1.5 s on a majority, writes waited 10.2 to 11.7 s. A stalled disk may also be left after 4 s, where 2 are promised.

**Cause.** A failover needs about eight syncs in a row: see [slow disks](../slow-disks.md).

**Fix.** None has been tried since 1.0.0. [The journal on load](../load.md#what-is-still-missed) has what was tried before.

**Test.** `test/known/slow-syncs-pass-ten-seconds`, which is expected to fail.

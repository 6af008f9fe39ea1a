# new-entry-takes-an-old-age

**State.** Fixed.

**Found by** a fresh seed of the simulator's family for settings and clocks.

**How it showed.** A node restarted and took a shard over, and cluster time jumped by 3.3 s. The odometer counted 25.0 s in 21.7 s, so records could go early.

**Cause.** A replica [takes another's word for the age of its last entry](laggard-puts-off-deadlines.md), if both logs end alike. But off the fast path, the log shows an append only at the next flush.
A vote or a heartbeat that came in between, and told of the entry before, lent that one's age to the new one. So much of the next jump then passed for time.

**Fix.** A replica heeds no age while Raft has writes that its log does not show yet (`endsWith` in `shard/age.go`).

**Cost.** One flag in each replica.

**Test.** `TestAnAgeThatComesJustAfterANewEntryShortensNoLife` in `internal/verify/sim`.

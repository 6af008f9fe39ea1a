# regained-name-leaves-member-out

**State.** Fixed.

**Found by** an independent test of the operator's tools. Another traced it, and gave the fix.

**How it showed.** A machine was replaced under its DNS name, returned, stood back, and was given the name again. It answered within 6 s, but was not ready for about 50 s, while the catalog had two votes of three. Nothing was lost.

**Cause.** Before it stands back, such a machine runs its seat for 3 s, and adds a learner. That one stopped with a term and no entry. Later etcd started from those files, knew of no peers, and so never heard that it had been removed. The node waited out twenty checks.

**Fix.** A member that has joined and has no entry counts as damaged, and joins anew at once (`member/check.go`). It has never caught up, and so has no vote to lose. The node was then ready within 3 to 13 s.
The returning machine still unseats its successor's member for about 3 s.

**Test.** `TestJoinerWithATermButNoEntryIsGivenUp` in `internal/control/catalog/member`.

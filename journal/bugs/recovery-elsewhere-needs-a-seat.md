# recovery-elsewhere-needs-a-seat

**State.** Fixed.

**Found by** an independent test of the operator's tools. It is the rest of [recovery-elsewhere-refused](recovery-elsewhere-refused.md), and 1.0.0 has it.

**How it showed.** Two of the catalog's three members were lost, and started empty at new addresses. `shard recover` failed with "no answer from" them, unless its `--addr` was the member that was left.

**Cause.** A node at a new address makes itself known only to the seats, and the verb went by the node that it asked first.

**Fix.** It asks the seats too, and adds what they know of such nodes (`backup/view.go`).

**Test.** `TestTheViewHasTheMoversThatOnlyASeatKnowsOf` in `internal/control/backup`.

# recovery-gives-up-on-starting-nodes

**State.** Fixed.

**Found by** `TestDisksThatARecoveryGaveUpDoNotServeAgain`, once, on a crowded machine.

**How it showed.** `catalog decide real` restarted n2 and n3. The `shard recover` that followed failed with "no answer from n2, n3", and changed nothing.

**Cause.** A node gives no report until it has opened its data, and the verb waited 8 s for a node without one, whether it ran or not. By the nodes' logs, the three starts just before had taken 4.9, 8.2 and 8.6 s.
A large store can take longer on any machine. The decision itself was not late: the time before it went to those starts, and to a `shard recover` that the test expects to be refused, which tries for 8 s.

**Fix.** The 8 s count only while some silent node does not answer on its client port. Nodes that do get two minutes (`backup/recover.go`).

**Cost.** A node that runs and never opens its data is named after two minutes, and no longer after 8 s.

**Test.** `TestRecoveryWaitsForANodeThatIsStarting` in `internal/control/backup`.

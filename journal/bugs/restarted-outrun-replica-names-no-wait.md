# restarted-outrun-replica-names-no-wait

**State.** Fixed.

**Found by** an independent test of the core.

**How it showed.** A node is stopped while its shard leaves both other nodes, and has over 32 elections. Those two die, and it starts. It never caught up, `status` named no wait, and `do-without` did nothing.

**Cause.** A replica learnt that it was [outrun](copy-meets-only-new-disks.md) only from a snapshot or the news of its removal. But one that nobody has vouched for is silent, and gets no snapshot.

**Fix.** It also learns that from the owner's word, if the ids of terms in that do not reach its own (`hearReferee` in `shard/stranger.go`). It then names its old peers, and an operator can do without them.

**What did not work.** To weigh a snapshot's terms before refusing it for want of a voucher changed nothing, in the simulator or on real nodes.

**Cost.** None. The replica still does nothing without an operator's leave.

**Test.** `TestRestartedReplicaThatNoTermLooksBackOnNamesItsDeadPeers` in the simulator.

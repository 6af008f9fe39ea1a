# old-catalog-member-votes

**State.** Open.

**Found by** an independent test of the second round of fixes to restarts.

**How it showed.** n3 is away. n2's volume is snapshotted, and n2 restarts. n2's volume is then rolled back at a reboot: the one bad disk.
n1's directory is moved whole with `cp -a`. All three are started. n2 keeps its data, and with it a catalog member that has forgotten its votes and entries.
Members then crash inside Raft, and now and then the sound one on n1 is left out for 45 s.

**Cause.** internal/engine/liveness/witness.go:59 heeds the accuser, and the disk keeps its data, as the replicas' doubt covers what it lost. Nothing covers the catalog's log: the member starts on its old
files once the node is trusted (control/catalog/seat.go, run), and nothing tells it of the mark that the disk failed. It can then form a majority with a member that lagged. That last step is inferred from the panics.

**Fix.** None has been tried yet.

**Test.** `test/known/old-catalog-member-votes`, which is expected to fail.

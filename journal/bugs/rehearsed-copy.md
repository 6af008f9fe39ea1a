# rehearsed-copy

**State.** Fixed.

**Found by** an independent test of disks, after 1.0.0.

**How it showed.** The nodes' directories are copied, and the copy is tried out on a network that can't reach the real cluster, as
operations.md advises. Later n1's disk dies, and n1 is started by its usual command on its directory from that copy
("Its disk is empty, damaged or an old copy: run its usual command").
The copy remembers runs of n2 and n3 that only their copies made. The real n2 and n3 believe it, though it is itself
stale, and set their sound data aside. So does n1. One old disk thus takes all data out of the cluster, for good.

**Cause**, by the lines of 1.0.0. internal/engine/liveness/table.go:125. `Receive` believes the sender's `Witnessed` mark, and fails the own disk, before
the sender has been cleared against our mark of it (table.go:138). One uncleared witness outweighs a majority of sound
ones. The copy's marks are of runs that only the other *copies* made, under the same disk ids (identity.go:116).

**Fix.** One peer's mark condemns a disk only if that peer is not suspect, and has passed our mark of it or we are suspect ourselves. Two peers' marks always do (`liveness/witness.go`).
A disk that has made up for its doubt keeps its runs, so a copy does not pass its original's marks.

**Cost.** One byte in a suspect node's packets, from format 4 on. A stale disk may be found one round trip later.

**Test.** `TestRehearsedCopyCondemnsNobody` in `internal/verify/sim`, the planted bug `any-witness-believed`, and `TestWhoseMarkCondemnsADisk` in `internal/engine/liveness`.

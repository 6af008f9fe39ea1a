# moved-nodes-believe-a-copy

**State.** Fixed.

**Found by** an independent test of the fix of [copy-of-a-stopped-node-condemns-sound-ones](copy-of-a-stopped-node-condemns-sound-ones.md), which had missed it.

**How it showed.** A move to new machines was rehearsed on copies. For the real move two nodes were copied afresh, and the third was started on what the rehearsal had left. On its word alone both set their data aside.

**Cause.** A disk whose files are copies believed even a peer that failed its mark, unless that peer's count of boots told of a rehearsal. The real node had started as often meanwhile.

**Fix.** It believes such a peer only about a run that it remembers (`liveness/witness.go`).

**Cost.** A rehearsed copy that hears one real node waits, and is set aside only when it hears a second.

**Test.** `TestWhoseMarkCondemnsADisk` in `internal/engine/liveness`.

# old-machines-serve-beside-a-survivor

**State.** Fixed. Old machines that [meet no survivor](old-disks-serve-after-recovery.md) still serve.

**Found by** an independent test, whose script was lost. Three ways were then found from its name.

**How it showed.** A shard is recovered from n3, and acknowledges a write. The old machines, which have not rebooted, start again while n3 is up and in reach. They acknowledged writes on the old generation, which are lost:

1. for good, if n3 had moved to a new address since, though it kept calling them;
2. for over 20 s on five nodes, if they had no seat, and got their maps from an old machine that had itself stopped serving;
3. for 3 s in any case.

**Cause.** A node heard of a recovery only by asking at random, at the addresses that it knew. It took a caller with a later catalog for a copy that has moved off. One with a parent asked another node once in 30 s, and a parent
that [disputed](rehearsed-disk-overrules-sound-nodes.md) a map said only that it had nothing newer. And a node served on while it looked for proof.

**Fix.** Each handshake between nodes, also one that is refused, tells both ends the other's recoveries, as a digest (`peer/handshake.go`). A node that is shown others than its own asks that peer for its map at once.
A recovery by another catalog is disputed on the word of any node that runs on it, wherever that is, and before the search for proof (`catalog/rival.go`). A node that disputes a map sends its followers elsewhere.

**Cost.** None in speed. A copy on which a recovery was rehearsed now also stops the real nodes that it calls, as it does if its flags still name them, until `waybill catalog decide rehearsal`.
An old disk that knows none of the others' present addresses needs `waybill catalog decide real`, even if its flags name one.

**Left.** A write can be acknowledged in the few round trips after the first handshake. Two more gaps were found and narrowed later: [while the catalog is down](old-machines-serve-while-they-confirm.md),
and [if each side has a recovery](two-recoveries-both-serve.md). The cost has [its own page](running-copy-stops-real-nodes.md).

**Test.** `TestSurvivorAtAnUnknownAddressStopsANodeBeforeItLooksForProof` and two stories in `internal/control/catalog`, and `TestHandshakeTellsOfOtherRecoveries` in `internal/transport/peer`.

# repeated-recovery-overrules-a-later-one

**State.** Fixed.

**Found by** an independent test of [an earlier fix](two-recoveries-in-one-minute.md).

**How it showed.** A shard was recovered from one node, by a verb that was interrupted four times. In the next minute, with those machines away, it was recovered from an old disk, which then acknowledged a write.
When the sides met, the later took the earlier one's map by itself. All nodes were ready, and a strong read lacked that write.

**Cause.** A generation is the minute of its recovery, or one above the last. Each try takes one, so numbers outrun the minutes: a survivor with no room for its copy got 89 ahead.
The lower number counted as given up by the higher, whose recovery was over before the other began.

**First fix.** The catalog notes the revision and the cluster time of each recovery, beside its charter (`Issuer` in `catalog/state.go`).
A map with the higher number also counts as lacking the other's recovery, if that was made later, and by an edit that is not in its history (`hasEarlierGeneration` in `catalog/descent.go`).
So both sides stop, and [either can be kept](two-recoveries-both-serve.md). A later recovery with a higher number still wins by itself, and clocks that go back within one history stop nobody.

**Its cost.** In that case both sides stop until an operator keeps one.

**What that left.** If the clocks were fast at the first recovery, by more than the time until the second, its number and its time are both the higher, and it still wins.
To stop whenever each side has an edit that the other lacks would mend that. But it would also stop a cluster to which a machine returns from a recovery that broke off and was made again, which now ends by itself. That was not done.
A restore notes no time, nor do nodes of 1.0.0, whose edits drop the notes. Two recoveries on one charter [are not told apart](two-recoveries-in-one-minute.md).

**Fix.** [The lineage](../lineage.md) ranks nothing. Each side has a recovery that the other lacks, so both halt, whatever their numbers and clocks.

**Test.** Its story in `internal/control/catalog`, and `TestRowsOfAMeeting` in `internal/base/cluster`.

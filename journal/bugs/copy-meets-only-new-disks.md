# copy-meets-only-new-disks

**State.** Open, but narrower: the histories mix only if the copy has changed the shard's members too.

**Found by** reasoning about [ancestry](../ancestry.md), and then a story in the simulator.

**How it showed.** A shard is on n1, n2 and n3, and n3 is stopped. The three are copied, and the copies serve. The real shard moves from n1 and n2 to n4 and n5, and n1 and n2 get new disks. The copy of n3 comes back.
It follows n4. What comes of that depends on the length of its log, as an independent test found:

| The copy's log | Then |
|---|---|
| ends before n4's begins | A snapshot takes its place. Answers are right, but the copy's history is gone, and nobody chose that. |
| has an index and a term of n4's | It applied the real entries on top of the copy's. It could then own the shard, and **answer from a history that never was**. |
| has committed further | It acknowledged the real entries unseen, so **a write counted as on a majority with one disk**. |

**Cause.** Marks are between disks. The two that had run in both histories are gone, and n4 and n5 have never seen the real n3.
A node that holds no replica and has rebooted counts as gone too, as it gives way to any mark. So in seed 6000000000009000929 a real replica took the place of a copy's.

**Fix, in part.** While one of the two is left, the copy waits for it, also if it is down.
And a member's log begins after the entry that added it. So a replica that has never heard of n4 shares no entry with it, and drops any append that seems to fit (`shard/vouch.go`).
The last two rows then become the first, once the real log is the longer. Until then the shard is short of a replica.
Of 21 stories with logs of other lengths and terms, 14 broke a promise without the rule, and none with it, if the snapshot is allowed. In 2,100 seeds without a fork the rule dropped nothing.

**Left.** The snapshot still replaces a history unasked, and that is the real one's replica if the new members are the copy's. A copy that has added members of its own takes n4 for one that it has removed, and can still mix.

**Tried.** Such a replica could ask for a snapshot at once. That heals sooner, but overwrites sooner too.
Not built: a random id for each term, which every append names. The log itself would then show every fork.

**Way out.** Wipe a copy's disks when it has done its work.

**Test.** `TestCopyWithALongerLogAcknowledgesNothingToNewMembers` in `internal/verify/sim`, and the planted bug `fork-fits-a-new-members-log`.
`test/known/copy-meets-only-new-disks` plays the first row, and is expected to fail.

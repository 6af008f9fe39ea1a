# recovery-passes-over-a-sound-copy

**State.** Fixed. No release had it in this form.

**Found by** an independent test of the filling of [holes](../holes.md#filling-in-single-events).

**How it showed.** Two copies of a shard had holes and later writes, and the third was sound. `shard recover` started from a damaged copy, said that no other copy had the missing events, and replaced the sound one.
That happened if the sound node still ran 1.4.0, if its copy was further behind than `keep-outcomes`, or if it was no longer a member.

**Cause.** A recovery prefers the longer log, on the assumption that its holes can be filled. It knew only two answers for an event: another member has given it, or nobody has it. So each copy that was not asked, or could not prove its events, counted as one that lacked them.

**Fix.** One rule: a recovery gives up an event by itself only if every node has answered, and each has either nothing there or something that is shown to be of another history (`node/donors.go`).

- Every node is asked, and not only the members. A node of 1.4.0 can't answer, so the recovery refuses and names it. A damaged replica that mends itself asks the others once the members have failed it.
- A former member that comes back is told to delete its copy only by an owner that has searched its own store, and found the shard whole (`mayDismiss` in `node/harm.go`).
- Where the notes of ends are gone, the copies are compared. Equal incarnations, or an event that both have after the hole, show one history. A shorter history, a trim that is undone, a lost incarnation or an event that differs shows another.
- All else is **in doubt**, and so is all that a copy of another generation or log has, or one with a bad block among its heads. `shard recover` lists it, and revives nothing without `--old-events keep` or `drop`.

An independent test of the first version of this fix found two more copies that were not asked: that of a node which the map calls gone (`recovery-skips-a-gone-node`), and one with a bad block among its heads
(`recovery-skips-a-copy-with-a-bad-block`). Both are asked now. The second gives a page only if the record's own head and pointers can still be read.

**Why it must ask.** Let n3 stop with events 1 to 3 of a history that no cursor has read. Let more than `keep-outcomes` pass, and let n1 and n2 then lose events 1 to 3.

1. Nobody wrote to that history meanwhile. The events of n3 are the missing ones.
2. A client deleted it, and appended three others. The events of n3 were deleted.

The heads are equal in both, and the note and the outcomes of the second are gone. To keep is a wrong answer in the second, and to drop is a loss in the first. Unlike the nodes, an operator often knows whether clients ever delete a history.

| Other way | Why not |
|---|---|
| Date the hole by the origin in its pointer | The sweep of 1.4.0 took the files of arriving shards. Their origins stand for ranges of deadlines, and say nothing of when the events were saved. A checkpoint's origin is a count, which no time is kept for. |
| Store each history's birth in its head | Only 1.4.0 makes holes, and it does not write that. |
| Keep by default, as for writes in doubt | That would bring back events that a client has had erased. |

**Cost.** A node that was replaced while it was away keeps its old copies, and is not ready, until their owners' nodes have ended their first search. A recovery asks each node once for each shard with holes, and needs all nodes upgraded. A hole beyond the notes takes up to two more round trips. A recovery with events in doubt waits for the operator's choice, and so do its other shards.

**Tests.** On real nodes: `TestARecoveryWaitsForASoundCopyThatIsTooOldToGiveEvents`, `TestAFormerMemberFillsTheHolesOfThePresentOnes`, `TestANodeThatCountsAsGoneFillsHolesToo`, `TestACopyWithABadBlockAmongItsHeadsGivesEventsInDoubt`, `TestAnEventThatBothHaveShowsWhoseHistoryAnOldCopyHas`,
and `TestARecoveryAsksAboutTheEventsOfAnOldCopy`, which plays both histories. `TestHeadsAndNotesTellHistoriesApart` in `node` has the rules.

# outbox-goes-back-in-time

**State.** Fixed, for as long as the cluster keeps the outcomes.

**Found by** reasoning, before 1.0.0. It was written down as a limit.

**How it showed.** An outbox's files are restored from a backup, or copied to a second device. The writes that were queued in them, and have been sent since, apply again.

**Cause.** A queued write has no id, so nothing tied it to the id that it got later. No file can know its own future, so only the cluster can tell.

**Fix.** A write gets a random tag as it is queued, and is sent under the identity `NAME/TAG`. Before it gets an id, the outbox looks that identity up with an old `seq`.
`SUPERSEDED` then means that this very write has been decided. Some fifty look-ups find its id by bisection, and a retry gives the original result. That needed nothing new of a node. [Claims](../outbox-claims.md) have since replaced it.
One identity for the whole file would have shown only that something was sent, and not what. Telling a copy by its inode would miss a restore in place, and refuse a file that was merely moved.

What is left can't be mended while records are bounded: once the cluster has dropped a write's outcome, a restored file is just like one that was offline for as long. Two copies that look up at the same moment both send,
and the writes that 1.0.0 queued have no tag.

**Cost.** A look-up for each queued write, which reads the owner's store, and an identity for each. On 1.0.0's nodes old look-ups [can hold up writes](old-lookup-starves-writes.md), so upgrade the nodes first.

**Test.** `outbox-restored` in `clients/conformance`.

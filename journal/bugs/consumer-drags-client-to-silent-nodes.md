# consumer-drags-client-to-silent-nodes

**State.** Fixed.

**Found by** an independent test of the fix for [slow-link-stops-consumers](slow-link-stops-consumers.md), before any release had it.

**How it showed.** With two of five nodes silent, writes to a sound shard stalled for 20 s again and again, if their client also followed changes. It was so in Java, Python and TypeScript.

**Cause.** After a page that listed a shard as `stuck`, the whole client left its node, every 5 s. So it went round all addresses while the shard was dead, and each silent one cost 10 s.

**Fix.** That is undone, and the three stay as Go does. It was meant for a cut link, which [nodes now go round](consumer-stays-behind-a-cut-link.md).

**Cost.** A consumer gets a shard's changes only if its node reaches a replica, directly or through one other node.

**Test.** The conformance case `changes-beside-a-dead-shard`. It replaces `changes-behind-a-cut-link`, which required the move.

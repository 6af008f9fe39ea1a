# stuck-write-drags-client-to-silent-nodes

**State.** Fixed.

**Found by** reading, in an independent test of the fix for [consumer-drags-client-to-silent-nodes](consumer-drags-client-to-silent-nodes.md).

**How it showed.** While a Java, Python or TypeScript client had a write for a shard without a majority, it went round all its addresses. At each silent one, all its calls then wait for a time-out. It was shown behind a proxy that called the shard stuck, and hung up for one node.

**Cause.** `NO_OWNER` sent the whole client to the next address, as the node may be cut off. But a shard is usually dead because some nodes are.

**Fix.** After an answer with `stuck`, the client probes the next addresses in the background, and moves only to one that is ready. To stay for good would keep it at a node that is cut off.

**Cost.** A probe before each such move. In a shard's first 4 s without an owner, or if a gateway passes on no probe, the client still moves blindly.

**Test.** The conformance cases `stuck-write-beside-a-silent-node` and `stuck-batch-beside-a-silent-node`.

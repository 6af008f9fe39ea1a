# oversize-put-wedges-outbox

**State.** Fixed.

**Found by** an independent test of the clients, by reading.

**How it showed.** In Java, Python and TypeScript, an event of 1.2 MB was put in an outbox, behind a gateway that refuses bodies over 1 MiB. That write never ended, and nothing behind it was sent to any shard.

**Cause.** These libraries took 2,000,000 bytes of JSON, as a legal write may need that if every byte of it is escaped, and left the refusal to a node. None saw the write, and a gateway's 413 is silence.

**Fix.** The check at the call counts each escape as one byte, and allows 300,000. The largest legal write has under 290,000.

Taking a gateway's 413 for `INVALID` was not done: one that is set wrongly for a while would end sound writes, where they now wait.

**Cost.** A direct write of that size gets an error at the call, where it ended as invalid. A gateway must still pass what a node would take, or that write waits until it does, with the later ones of its shard.
In 1.1.0 all shards waited. [Now](../outbox-claims.md) a write that gets no answer is sent alone, and holds up no other shard.

**Test.** `too-large-for-a-gateway` and `outbox-write-swallowed` in `clients/conformance`.

# oversize-put-wedges-outbox

**State.** Fixed, but for a remnant.

**Found by** an independent test of the clients, by reading.

**How it showed.** In Java, Python and TypeScript, an event of 1.2 MB was put in an outbox, behind a gateway that refuses bodies over 1 MiB. That write never ended, and nothing behind it was sent to any shard.

**Cause.** These libraries took 2,000,000 bytes of JSON, as a legal write may need that if every byte of it is escaped, and left the refusal to a node. None saw the write, and a gateway's 413 is silence.

**Fix.** The check at the call counts each escape as one byte, and allows 300,000. The largest legal write has under 290,000.

Taking a gateway's 413 for `INVALID` was not done: one that is set wrongly for a while would end sound writes, where they now wait.

**Cost.** A direct write of that size gets an error at the call, where it ended as invalid. A gateway must still pass what a node would take, or the outbox waits until it does. So does a write that was too large and is already in a file.

**Test.** `too-large-for-a-gateway` in `clients/conformance`.
`test/known/oversize-put-wedges-outbox` shows what is left, and is expected to fail.

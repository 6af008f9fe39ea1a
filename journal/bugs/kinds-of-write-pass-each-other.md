# kinds-of-write-pass-each-other

**State.** Fixed.

**Found by** an independent list of the promises. Waybill promises each client's order within a shard, and the libraries of Java, Python and TypeScript promised asynchronous writes only a key's.

**How it showed.** Asynchronous writes did keep a shard's order among themselves. But a plain write passed an earlier asynchronous one, even to the same key, and the other way round.
And a write that had ended as unknown could still apply after a later asynchronous one, or, if it was of another identity, after a plain one to another key of its shard. Go kept the order.

**Cause.** The two kinds have identities of their own, between which nodes keep no order. Unknown writes were shut out by key.

**Fix.** Every call takes a number from one counter. A plain call waits for the last earlier asynchronous write to its shard. An asynchronous write is kept from the machine while an earlier plain call
to its shard runs, and until the unknown writes there are cancelled. Each waits only for lower numbers, so none waits for ever on another. Until a node has told the number of shards, all keys count as one shard's.

**Not chosen.** To send plain writes through the machine would give one identity and one order. But the machine has no deadlines, gives a write new ids by itself, and can't take a saved id.

**Cost.** A program that mixes the kinds on a shard loses a round trip at each change. An unknown write is cancelled by more of the later ones.
After time has stepped back, an id from the future bars its shard, and no longer only its key, as in Go. An outbox is a client of its own, and keeps no order with direct writes.

**Test.** The conformance cases `shard-order-*`.

# outage-shuffles-sqlite-outbox

**State.** Fixed. No release has it.

**Found by** an independent test of the clients.

**How it showed.** No shard served for 20 s, while a Java, Python or TypeScript outbox had writes for three shards. Afterwards the first went last. Go's promises order only within a shard.

**Cause.** The outbox marked each shard as stuck in turn. When one answered again, it retried only one of the others before it passed them all, and after a full turn that was not the oldest write's.
One shard that stayed dead, or had been before, also let writes pass those that were back.

**Fix.** A write passes only a shard that was stuck, and then failed again after another had answered. All others lose their marks at that answer, and the round begins again from the oldest write.

**Cost.** A dead shard holds up the queue for two look-ups of 4 s, where all but the first took one. That doubles the wait of [many-dead-shards-stop-sqlite-outbox](many-dead-shards-stop-sqlite-outbox.md).
A second outage that begins between that answer and the next write's is still taken for dead shards.

**Test.** None is left: since outboxes send batches, they promise no order between shards.

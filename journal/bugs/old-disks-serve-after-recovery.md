# old-disks-serve-after-recovery

**State.** Open.

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** A shard is recovered from n1 after n2 and n3 lost their disks, and then acknowledges a write. While n1 is down, n2 and
n3 are started on their old disks. They serve the old generation: a strong read lacks the write, and its retry applies again.

**Cause**, by the lines of 1.0.0. The old disks are a majority of the old generation, and nobody who knows of the new one is up to tell them.

**Fix.** None has been tried yet.

**Test.** `test/known/old-disks-serve-after-recovery`, which is expected to fail.

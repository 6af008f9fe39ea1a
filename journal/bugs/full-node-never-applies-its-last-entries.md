# full-node-never-applies-its-last-entries

**State.** Fixed. 1.4.0 has the same code.

**Found by** `TestNodeRunsOnWhenCatchingUpFillsItsDisk`, which failed once in CI, and then once in 100 runs on a busy machine with the disk's room drawn at random.

**How it showed.** A node that filled its disk while catching up stopped with 2 MB more free than its reserve. It held ten entries that it never applied, and kept room for storing them. Nothing was lost.

**Cause.** A full node dropped each append that had entries. A heartbeat commits only what the owner knows that the follower has. So if an answer was lost or the owner changed,
the owner kept asking with an append, and the node never heard that its last entries had committed.

**Fix.** A full node that has entries which it may now commit takes such an append, without the entries that it lacks (`shard/full.go`). To take every append so would have the two nodes exchange them without end.

**Cost.** None while the disk has room.

**Test.** `TestFullNodeAppliesWhatItHasThoughItsOwnerDoesNotKnowOfThat` in the simulator.

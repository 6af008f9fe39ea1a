# old-cluster-serves-after-restore

**State.** Open.

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** A cluster is stopped, and restored into a new one, which answers NOT_APPLIED for an id from before. The old machines then
start again, as after a loss of power. Nothing fences them, so a copy of that id applies there.

**Cause**, by the lines of 1.0.0. A restore fences ids in the new cluster. Nothing reaches the old one.

**Fix.** None has been tried yet.

**Test.** `test/known/old-cluster-serves-after-restore`, which is expected to fail.

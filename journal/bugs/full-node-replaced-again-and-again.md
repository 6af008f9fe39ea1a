# full-node-replaced-again-and-again

**State.** Fixed, as far as the balancer can know: only a try shows whether a node has been mended.

**Found by** a test of the fix of [stuck-node-never-replaced](stuck-node-never-replaced.md), which brought it.

**How it showed.** With `--replace-after 10s`, a node with a full disk was replaced twice in 40 s. Each time its shards were a replica short, and were copied twice.

**Cause.** Such a node is ready once it is empty, and was given its share back at once.

**Fix.** From the second time on it is kept empty, for 4, 16, 64 and then 256 times `--replace-after` (`balancer/relapse.go`). It takes replicas all the same if the shards need it, and at most a quarter of the nodes, or one, are kept so.

A lack of room [no longer has a node replaced](one-full-node-fills-the-others.md) that answers, so this is now for disks that stall again.

**Cost.** A node that was mended meanwhile stays idle for up to 21 hours, by default. A new balancer starts the count anew, so a restart of that node ends the wait.

**Test.** `TestNodeThatIsStuckWithEachShareIsTriedEverMoreRarely` in `internal/control/balancer`.

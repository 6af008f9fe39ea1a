# called-off-refill-bars-a-spare-node

**State.** Open, in format 10. Nothing is lost, and the shard serves. It is the price of the fix for [early-removal-spoils-the-old-disk](early-removal-spoils-the-old-disk.md).

**Found by** that fix's own property test, `TestPlanIsSafeAndArrives`, which was then taught to place such a shard elsewhere. [A second reader](../runs/changed-tests-1.5.md) judged that a weaker test, and wrote this story.

**How it shows.** A shard is on A, B and C, and G is listed as gone. B starts on an empty directory, and its refill begins. C dies, and B gets its own disk back. G returns, and the shard is placed on A, B and G.
G never gets a copy, so the shard stays on two disks until C returns or another node is chosen. The balancer does not know that it should choose another.

**Cause.** A refill promises to give the gone nodes no member. If it is called off, the promise ends only once every other voter has logged that, and C never does (`tendRefill` in `membership/refill.go`).

**Fix.** None was tried. To end the promise without C [would risk a write](early-removal-spoils-the-old-disk.md). But the balancer could learn of the promise, and choose another node where there is one.
Until then, move the shard by hand, or remove G and let it join anew.

**Test.** `test/known/called-off-refill-bars-a-spare-node`, which is expected to fail.

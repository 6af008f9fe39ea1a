# witness-moved-once-waits

**State.** Open.

**Found by** an independent test of the fix of [copy-of-a-stopped-node-condemns-sound-ones](copy-of-a-stopped-node-condemns-sound-ones.md). It came with earlier rules for copied disks, and 1.0.0 serves.

**How it showed.** n3 is away, n2's volume is snapshotted, and n2 restarts. n1's directory is moved with `cp -a`, and n1 starts. All lose power, and n2 comes back on the snapshot. All three run, and nothing serves.
`status` advises `do-without` for two nodes that are up, and **to take that advice lost an acknowledged write** in one run of five.

**Cause.** n1 alone remembers n2's lost run, and has itself run on copied files since. A rehearsed copy looks the same, so n2 neither believes nor heeds it (`liveness/witness.go`).

**Fix.** None has been tried yet. The wait may be unavoidable, but `status` should name the accusation, and not offer to do without a node that is up. Start the rolled-back node on an empty disk, and keep its directory.

**Test.** `test/known/witness-moved-once-waits`, which is expected to fail.

# copy-of-a-stopped-node-condemns-sound-ones

**State.** Open. It is in 1.0.0 too.

**Found by** an independent test of the fixes to maps.

**How it showed.** n3 is stopped. All three directories are copied, and the copies are tried out, at the same addresses on a network that can't reach the cluster.
n1 and n2 go on, and acknowledge a write. n3 then starts on its copy by mistake: the one bad disk. It passes their marks, as the real n3 has not run
since, and it remembers runs of their copies. On its word alone both set their data aside. Nothing is disputed, and the write is gone.
CONTROL=1 has the real n3 run once more before. It needs root, for a network namespace.

**Cause.** engine/liveness/witness.go:67. One peer that passes our mark of it, and is not suspect, condemns a disk, even one whose start was proven by its machine and that serves with a majority. `rulesOutRehearsal` is not asked there.

**Fix.** None has been tried yet.

**Test.** `test/known/copy-of-a-stopped-node-condemns-sound-ones`, which is expected to fail.

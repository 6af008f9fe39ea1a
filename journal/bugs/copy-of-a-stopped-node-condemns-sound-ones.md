# copy-of-a-stopped-node-condemns-sound-ones

**State.** Fixed by [ancestry](../ancestry.md). 1.1.0 has it, and the paragraphs up to The last fix tell of that version.

**Found by** an independent test of the fixes to maps.

**How it showed.** n3 is stopped. All three directories are copied, and the copies are tried out, at the same addresses on a network that can't reach the cluster.
n1 and n2 go on, and acknowledge a write. n3 then starts on its copy by mistake: the one bad disk. It passes their marks, as the real n3 has not run
since, and it remembers runs of their copies. On its word alone both set their data aside. Nothing is disputed, and the write is gone.

**Cause.** One peer that passed our mark of it, and was not suspect, condemned a disk. Whether its mark could be from a rehearsal was asked only of a suspect peer, and a copy that has run is suspect no longer.

**Fix.** It is asked of every peer that names a run which we don't remember (`liveness/witness.go`). If it may be, the two ignore each other, keep their data, and say so.

- A proven disk believes one peer only if that has started at most once since we saw it. A run of ours elsewhere needed the word of all peers, so an honest witness is not alone for long. Nor do two condemn it, unless they outnumber the nodes that stand by it.
  If it is accused as it starts, it takes no part: it may be an old directory on its old machine.
- A disk in doubt often has just one witness, which may have restarted any number of times. So each disk notes which of its runs were proven and which began on copied files, and its packets name the latest that may have been among copies (`Identity.Strayed`).
  A copy of a volume looks like a reboot. That is passed over only while most of the peer's own peers believe it, which those whose copies ran with it do not.
- The catalog's member on a disk in doubt also waits until the other members' nodes believe that disk, unless they are retired or dispute a map.

**Tried.** To take every unproven start for a copy's left 2 of 30 seeds without an owner for good, after plain losses of power.

**Cost.** Two bytes a packet, from format 4 on. The copy's node waits until it is emptied, and so does a sound node that is restarted while the copy runs.
A disk that has gone back beyond a restart, and has one witness, may now wait for a second one or [for an operator](../../docs/repair/node.md#shards-wait-for-an-absent-node): if it passed for proven or was let go on by `do-without`,
if the witness has been moved since, or if that has rebooted and most nodes are down.

**Left.** A sound disk that is itself in doubt still believes the copy before format 4, or if that was of volumes and left most of the nodes out. A copy that is connected to the cluster during its first run is believed before format 4.

**The last fix.** No mark sets data aside, and the table needs no guess about the peer's runs.

**Test.** `TestCopyOfAStoppedNodeStopsNobody`, `TestOperatorChoosesTheOriginalsThatHadNotServed` and `TestForkSeeds` in `internal/verify/sim`.

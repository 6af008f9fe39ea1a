# A witness outside the disk: the volume's serial

A disk that is put back beneath its file system has the same bytes as one that lost power at that moment. Several proofs that a loss can't be prevented rest on that:
[a move that no running node knows of](bugs/old-disk-and-reused-former-member.md), [doing without the only holder of a write](bugs/do-without-gives-up-a-paused-witness.md), and [the same for an edit of the catalog](bugs/catalog-forgets-an-edit.md).
But they looked only at the bytes. In a cloud, a snapshot is usually brought back as a new volume, and the kernel shows that volume's serial.

## The rule

The identity's file now lists the serials of the volumes that it was written to (`directory/volume_linux.go`). If the node finds it on volumes of which none is listed, and the machine's memory does not prove the start, the disk is suspect.

| Then | Before |
|---|---|
| Beside a voter that has lost its disk, the replica waits for an operator, unless the other voters are a majority. | It went on, and could lose a write. |
| `do-without` refuses without `--anyway`, also for the catalog's member. | It was taken. |
| `trust-disks` does not apply to that start. | It did. |

If all voters answer, or statements stand in, nobody needs to act. So a volume that was only migrated costs nothing.

At first such a disk counted in all ways as a copy of its files does. An independent test found a fault in that: a plain restart after a migration waited for a dead peer, though the machine's mark proved the disk.
The serial now has only the three effects above. A volume that is migrated under a running node is still suspect at its first reboot, unless the node has been restarted since.

**The serial is never evidence for a disk.** A volume can be reverted in place, and many show no serial, or one that names only their slot. So the three proofs stand for those, and their scripts in `test/known` still fail.
An array of which only some members are new counts as the same volume. It needs no format: 1.4.0 ignores the list, and a file without one shows nothing.

| Option | Verdict |
|---|---|
| Let `do-without` also refuse beside a copy of the files | Not built. That is how a node is moved, and how a recovery is rehearsed, and the manual's steps for both use the command. |
| Ask the continuous backup how far the shard had got | Not built. It is some seconds behind, and many clusters have none. So it too could only be evidence against a disk. |
| **The serial** | Chosen. It costs three reads of sysfs whenever the identity is saved. |

**What we ran.** We played the scripts of the first two bugs on real nodes, with another serial mounted over the real one for the node that was put back. Both then gave no answer in place of the old total.
No real cloud volume was tried. The paths for NVMe and SCSI have only a test on a folder that imitates sysfs. `other_volume_test.go` has the simulator's stories.

## It can't end the two waits that are left

Two ordinary faults still need a person, although each shard has a sound majority running. We had hoped that an unchanged serial would end both. It would add a way to lose a write under default settings.
Take a shard on A, B and C, on volumes that can be reverted in place.

**All power fails, and C stays off.**

1. The power fails at time T. A, B and all other nodes but C boot.
2. A's volume is snapshotted at T. All but A and C lose power at T, or are cut off and log nothing more before they do. A and C confirm a write. They lose power too, A is reverted, and all but C boot.

Every disk that runs has the same bytes and the same serial in both, and no memory is left. The write can be confirmed at once after T, so no backup has it. The second history harms one disk, so the shard must wait in it, and therefore in the first.
Only a third copy before each answer would tell them apart. On three nodes, one dead node would then stop the shard.

**A reboots on six nodes, while C and D are dark.** B, E and F hold A's statement about C.

1. C and D are off, and A reboots.
2. C and D run, and A is cut off from B, E and F. A, C and D are half of the nodes, so they open the link and confirm a write. C and D go off. A is reverted to before the cut, and boots.

B, E and F hear the same in both, and A has the same bytes and serial. This one could be traded: if a link needed over half of the keepers, history 2 could not confirm the write, and half would do for a statement.
But then a node that merely restarts while half of the nodes are down could not rejoin, and no command would end that wait. To give one keeper a casting vote would mend half of these reboots, and stop half of those restarts.

An operator who knows that no volume is ever reverted in place can turn on [`trust-disks`](trusted-disks.md), which ends both waits. The serial makes that safer, as it catches the commonest way to break the promise.

## A second reader's check

Someone who wrote none of this tried to break both proofs, by reasoning alone. **Each shows what a fix must cost. Only the first, and only on three nodes, shows that none exists.**

**All power fails.** The third copy need not be B's, and need not hold the write. Let each answer also wait until any third node has synced how far the shard has got. That is B while it keeps up, and otherwise a node outside the shard.
On four nodes or more, one dead node then stops nothing. In the second history the third node boots with its note, so A waits. In the first, no node has a note beyond A's log, so A may serve.
But every write would wait for the slower follower or for one more node, which between regions is often a longer round trip. And A would have to hear every node but C. That needs a new format, and was not built.

**A reboot on six nodes.** A third copy does not help, as it may be D's. Nor does a farewell that A leaves with B, E and F before a planned reboot, since the second history can begin with a later start of A.
The proof holds if no answer may rest on a clock's rate. Otherwise there is a middle way. A opens a link with just half of the keepers only after ten minutes without word from the others.
If B, E and F hear it again sooner than that, the second history can't have happened. A restart beside half of the nodes down would wait for those minutes, and not for ever. But a wrong clock could then lose a write.

# restored-old-outbox-misses-a-second-id

**State.** Open, with two histories. Two fixes were tried, and both gave up writes of sound files.

**Verdict** of [the independent check](../proofs.md). The two histories hold in any format. 1.0.0 drew the second identity at random, and wrote it only into the file that the restore has overwritten.
No later program takes part before that link is lost.

**Found by** an independent test of the latest fixes.

**How it showed.** A Python outbox of 1.0.0 was backed up while its write had an id. That id did not arrive within the window, and the library of 1.0.0 applied the write under a second one. The new library opened the backup, and applied it again.
By their code the other libraries do the same.

**Cause.** Each process of 1.0.0 drew a random identity. After a restart the second id has one that the backup does not know. The first says `NEVER_ARRIVED`, which allows another.
Without a restart the first says `SUPERSEDED`. Java, Python and TypeScript allow another then too, as the program may have made other writes under that identity.

**Tried, and taken out.** A superseded id of 1.0.0 ended its write as `EXPIRED`. But a sound file gets the same answer if [a direct write overtook its id](outbox-write-superseded.md), and 1.1.0 sends that write.
So an upgrade would have lost a write, for the sake of a restore that 1.0.0 forbade.
A second id that today's library makes is claimed, so a backup finds it, in Go too.

**Two histories.**

1. 1.0.0 was restarted, and sent the write under a second id. The backup was put back, and must not send.
2. The device was offline, and another client of that name made an equal write. It must send.

File and cluster are the same in both, events too.

| Option | What decided it |
|---|---|
| [The file's time](old-outbox-backup.md) | 1.0.0 may make a second id as soon as the window has closed, and a sound file that went offline in mid-send is as old. |
| Give the write up only if its record exists | A parcel's record nearly always does, so most such sound files would lose a write. |
| [Wait for the caller's word](old-outbox-backup.md) that the file is no backup | It was tried in the model for all older writes, and stops every sound file. |
| Look for an outcome with the write's fingerprint, under any client of that name | Built, and undone. |

**Built, and undone.** The look-up of a write of 1.0.0 brought the write. If the shard had a later outcome of an equal write under that name, the answer was `EXPIRED`. That mended the script.
But the second history ended as `EXPIRED` too, and it is plain use: devices share a name, or a program repeats `add bags 1`. An independent test of the libraries [showed such losses](old-outbox-backup.md) with files that were never copied.
The bug takes a restore that 1.0.0 forbade, so it is the lesser one.

A second look, by reasoning alone, confirms the two histories. Only the file that the restore overwrote linked the second identity to this outbox, and 1.0.0 told the cluster nothing of that.

**Test.** The story `older-libraries` and `TestAnOlderFileThatHasLainForLongSendsAllItsWrites` have the sound file, and `TestOutboxesOfEarlierReleasesOpenWithNothingLost` today's second id.
What is left is in `test/known/restored-old-outbox-misses-a-second-id`, which is expected to fail.

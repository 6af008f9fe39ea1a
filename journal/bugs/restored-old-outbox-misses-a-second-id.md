# restored-old-outbox-misses-a-second-id

**State.** Open.

**Found by** an independent test of the latest fixes.

**How it showed.** A Python outbox of 1.0.0 was backed up while its write had an id. That id did not arrive within the window, and the library of 1.0.0 applied the write under a second one. The new library opened the backup, and applied it again.
By their code the other libraries do the same. Go's does so also if the new library made the second id.

**Cause.** The second id has a random tag, which the backup does not know. The first says `NEVER_ARRIVED`, which allows another.

**What was tried.** Nothing, as no fix is possible for an id that 1.0.0 made: a device that was offline since the backup has the same file and gets the same answers, and it must send. 1.0.0 forbade restoring these files.
Go could derive its identity [as the others do](restored-old-outbox-applies-twice.md), which would mend only the second ids that it makes itself.

**Test.** `test/known/restored-old-outbox-misses-a-second-id`, which is expected to fail.

# restored-old-outbox-misses-a-second-id

**State.** Fixed.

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
| **Look for an outcome with the write's fingerprint, under any client of that name** | Chosen. It tells the first history from all but the second. |

**Fix.** The look-up of an id of 1.0.0 brings its write. If the shard has a later outcome of an equal write under that name, the answer is `EXPIRED`. The store sorts outcomes by their client's length and then its bytes, so a name's are one run for each length.
A second id is later than the first, so its outcome is kept for as long as the first can be called `NEVER_ARRIVED`. The backup's writes without an id are [looked for in the same way](old-outbox-backup.md).

**Cost.** The second history ends as `EXPIRED` too. A token that does not cover the key, or a node of an older format, refuses such a look-up, and the write is then judged as before.

**Test.** `TestABackupOf100FindsTheSecondID` in `clients/conformance` has the real libraries of 1.0.0. The story `second-id-of-1.0.0` holds all four to the rule, and `older-libraries` has the sound file.

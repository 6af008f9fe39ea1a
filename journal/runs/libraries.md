# An independent test of the four libraries

It ran on real processes, from commit 897ec2db to the fix of a late greeting. Most runs used the conformance suite's rig with new, random workloads, which are not kept.
Each reported outcome was checked against the stored history: once, in order, and at the position that was told.

| What ran | Libraries | Result |
|---|---|---|
| 43 scripts of earlier finds | all | All pass. |
| 40 to 70 s of lost, copied and held messages, outages past the window, killed nodes, lapsed tokens, stopped and killed programs, up to three live copies of the file; or closes amid asynchronous writes | all | Nothing doubled. See below for what else showed. |
| Threads, and a close at random; in Python also forks, and the close from a signal's handler. 194,000 asynchronous writes | Java, Python, TypeScript | Every future ended, and was true. |
| Concurrent puts on a full disk | all | No put was misreported. |
| Concurrent puts with failing syncs | Java, Python, TypeScript | The same. |
| 2,000 writes in real files of 1.0.0 and 1.1.0, with kills, and the backups of the latter | all | Nothing lost or doubled. |
| 40 kbit/s on each connection, with 300 small writes and three of 50 kB | all | Right, in 53 to 120 s. |
| A forced recovery under load | all | 16 to 32 of about 850 writes [ended as `LOST`](../bugs/recovery-drops-outbox-write.md). The rest were in order. |
| A restore under asynchronous writes and TypeScript's outbox | Java, Python, TypeScript | 72 writes were missing, as those after a backup are. The rest applied once, in order. |
| 15 kinds of odd write between sound ones; ids saved without their lineage | Python | Right. A write to the key of another name's claims waits for ever, with its shard. |

## Found

- Python's `awrite` started its write only when it was awaited. So awaits in another order reordered a key, and a task that was cancelled early dropped its write. Fixed.
- [copy-sends-an-expired-write](../bugs/copy-sends-an-expired-write.md), which is open.
- With live copies and ids past the window, a malformed write ended as `CANCELLED`, `SUPERSEDED` or `EXPIRED` in one copy, and `INVALID` in another. None had applied.
- A file of 1.1.0 takes three round trips for each write of a shard. Its backup takes 0.5 s more for each in the HTTP libraries, as they read each claim with a new cursor.

Neither [recovery-drops-outbox-write](../bugs/recovery-drops-outbox-write.md) nor [later-write-passes-a-queued-one](../bugs/later-write-passes-a-queued-one.md) has a small fix.

## The replaced tests

| Test | Verdict |
|---|---|
| `TestAWriteGetsNoIDWhileItsShardIsKnownNotToServe` | Weaker. The rest is an expected failure. |
| `TestOutcomeThatIsNoLongerKept…`, `TestARecoveryDoesNotHideAWrite…` | They allow one more outcome each, as the design does. The totals are still exact. |
| `TestKilledAtRandomPoints`, `TestASlowLookUpDoesNotShortenTheLookBack`, `TestSilenceIsNoTrouble`, `strand` | As strict. |
| Go's two tests of dead shards | Weaker in the fault, which is a refusal and no longer silence. `outbox-write-swallowed` has silence, for one write. |
| The cases of cancels, garbled copies, refusals and lost answers | As strict, for the steps that are left. |
| `outbox-after-an-outage` | Not replaced, and not needed: an old id no longer gets `RESTORING` for its age. |
| The two cases of order across shards | Gone with that promise. The changelog says so. |
| `outbox-sleeps-looking-back` | Weaker: only Go has it on a cluster. The rule is in the shared machine. |
| `outbox-sleeps`, the leaps, the first release's files, the READMEs' proxy | As strict. |
| `interrupt.py`, the planted bugs | As strict. The one whose case changed was caught in 3 runs of 3. |
| 60 shards that are really dead | Weaker: no ordinary test has them. |
| own-cancel-ends-as-lost | Weaker: the write ends as `LOST`. |

The five pairs of histories hold. They are those of old-outbox-backup, restored-old-outbox-misses-a-second-id, revoked-token-expires-queued-write, own-cancel-ends-as-lost and a renamed device.
In the first, an event would show the write while it is kept, but an `add` leaves nothing. In the fourth, the refusal of each copy proves nothing, as a gateway may have sent another.

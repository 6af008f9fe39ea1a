# Batches from the smaller libraries

**The problem.** Java, Python and TypeScript had one write in flight. From 30 ms away Java sent 28 a second, and its outbox 12, as that
looked each write up before it sent it. A hub server needs 250.

**The choice.** Each library has a port of [the outbox's machine](outbox-claims.md), and its asynchronous writes are that machine with no file.
Java's then send about 11,000 a second from there, and its outbox 3,000.

## Asynchronous writes

They need what an outbox needs: ids in order within a shard, batches that grow while they are answered, slow shards apart, and new ids for those that never arrived.

| Option | |
|---|---|
| Port Go's session | It is made for the stream, and would be a second set of rules in each of three languages. Not built. |
| A smaller machine of its own | It would repeat the outbox's sending and settling, which are the hard parts. Not built. |
| The outbox's machine, with real claims | A busy key pays a round trip for each claim, and leaves records that nobody will read. Not built. |
| **The same, with claims answered by the driver** | It takes about 140 lines in Java, and no change to the machine. |

A claim only makes copies of a file agree. Memory has no copy, so each claim wins at once. A read of the claims finds none, which the machine takes
for a record that a restore has lost. That is safe for the original file, and here there is no other.

**They have no time-out.** A write that was given up as unknown would still be in the machine, which may give it a new id. A caller who then heard
`NEVER_ARRIVED` for the old one would issue it again, and it would apply twice. So only a close ends them early, as that ends the machine too.
**A full queue makes the caller wait**, for a like reason: a later write to the key could pass one that was refused.

## What the port found

- **1.0.0 opens a file of any version**, and would have taken a new row for one without an id. So new rows name their write otherwise, and it fails to read them.
- **The journal must be long enough for a batch of rows**, where one was enough. It is kept at the size of the file, up to 2 MiB.
- **A direct write's id may have the lineage from just before a restore.** It gets `NEVER_ARRIVED`, which is true but needless, so the call makes one more id.
- **The JVM has no clock that counts through sleep.** A step forward of the wall clock counts as a sleep of at least 100 s, so the machine greets again before it trusts the time.
  To count a small step at its own size would put ids ahead by as much.
- **A renewal that always gives another refused token would spin**, as each new token ends the machine's pause. The driver has a pause of its own.
- **We guessed that a put always has its id when the device is online.** A cold JVM takes longer than the 0.25 s for its first handshake, so its first put needs a claim.
  Three cases of the suite, whose proxy tells false times, had never met one.

## Speed

These runs used scripts that [one command has since replaced](runs/ways-in.md).

`taskset -c 7-9 bench/java/run`, without TLS. The client, the delay and three nodes shared three cores, on a machine that other work kept busy. Each write has a 100-byte
event and goes to one of 1,000 keys, and every answer and the totals are checked. The ranges are of three runs.

| Java | Writes | | Requests | Commits |
|---|--:|---|--:|--:|
| Asynchronous, 30 ms away | 150,000 | 11,300 to 11,700 a second | about 600 | |
| The same, at 250 a second | 2,500 | p50 38 ms, p99 63 to 66 ms | about 1,200 | |
| An outbox's backlog, 150 ms away | 2,000 | 4.1 to 4.2 s | about 45 | about 30 |
| An outbox's backlog, 30 ms away | 20,000 | 3,000 to 3,200 a second | about 200 | about 120 |
| 64 threads put, 30 ms away | 20,000 | 3,000 to 3,300 a second | about 130 | about 400 |
| One thread puts, 30 ms away | 2,000 | 380 to 430 a second | about 550 | about 2,300 |

One thread's puts share no commit, and each of SQLite's has several syncs. The backlog from 150 ms away is bound by round trips:
its limit doubles from 16, and each round takes a claim and a batch. Building a write's JSON as text, without parsing each operation again, gained under a tenth.

## TypeScript

`taskset -c 22-24 bench/typescript/run`, in the same way. The ranges are of four runs, with Node 20. Commits were not counted.

| TypeScript | Writes | | Requests |
|---|--:|---|--:|
| Asynchronous, 30 ms away | 100,000 | 9,900 to 12,200 a second | about 380 |
| The same, at 250 a second | 2,500 | p50 40 ms, p99 64 to 69 ms | about 1,150 |
| An outbox's backlog, 150 ms away | 2,000 | 3.8 to 4.0 s | about 45 |
| An outbox's backlog, 30 ms away | 20,000 | 2,800 to 3,500 a second | about 190 |
| 64 callers put, 30 ms away | 20,000 | 2,200 to 3,100 a second | 150 to 430 |
| One caller puts, 30 ms away | 2,000 | 260 to 350 a second | about 650 |

- **`put` is synchronous, and programs rely on that.** So it can share no sync, and can't wait for a greeting: after 5 s of quiet its write needs a claim.
  `putAsync` does both. A `put` commits those that wait before it, so the order is that of the calls. Commits still run on the event loop. A worker would free it, but `put` and `last` would have to block on that. Not built.
- **Nothing can block a caller at a full queue.** A promise that waits for room would keep its write in memory, so there would be no bound. A rejection would come after the caller's next write had been taken.
  So `writeAsync` throws, and `room()` is what waits. The throw comes at twice the bound, as all who wait for room find it at once.
- **Uptime counts through sleep, but only in hundredths or whole seconds.** The machine's clock is `performance.now`, plus the most that uptime has ever been ahead of it.
- **New rows have another checksum,** which 1.0.0 takes for damage.

## Python

`taskset -c 19-21 bench/python/run`, in the same way. The ranges are of three runs, with Python 3.11. Commits were not counted.

| Python | Writes | | Requests | Its own µs a write |
|---|--:|---|--:|--:|
| Futures, 30 ms away | 50,000 | 5,600 to 6,000 a second | 110 to 310 | 95 to 118 |
| 1,000 tasks of `asyncio`, 30 ms away | 30,000 | 4,500 to 5,100 a second | 90 to 210 | 168 to 197 |
| Futures at 250 a second | 2,500 | p50 43 ms, p99 70 to 92 ms | about 1,100 | about 1,050 |
| An outbox's backlog, 150 ms away | 2,000 | 3.8 to 4.3 s | about 45 | 236 to 292 |
| An outbox's backlog, 30 ms away | 20,000 | 3,000 to 3,400 a second | about 220 | 254 to 284 |
| 64 threads put, 30 ms away | 10,000 | 1,300 to 1,700 a second | about 320 | 396 to 460 |
| One thread puts, 30 ms away | 1,000 | 230 to 270 a second | about 360 | 1,800 to 2,600 |

All of its threads share one lock, so its own time is much of the bound. The first port took 163 µs with futures, and 425 for the backlog (one run). Three changes were measured only together:
a write's JSON is made once and kept as text, writes with ids are not read from the file again, and the search for writes to claim stops when it has enough.

- **A signal's handler may raise anywhere on the main thread**, so the machine has a thread of its own, and that commits. Yet a put that raises must queue nothing.
  So the commit's puts are taken back, and the others among them put again, by the machine's step for a commit that failed.
  At first a put counted as made once its caller had been told. Under six other threads, 55 of 514 interrupts came before the caller woke, and became `InDoubt`.
  Now the committer waits for the main thread to wake, and 1 of 516 did.
- **SQLite forbids a forked child even to close its parent's connection**, which 1.1.0 did. The connection is now closed before a fork, and opened again at its next use.
  The lock was a connection too, and closing that would let another process in. So it is `flock`, which reading the file does not lose either.
- **The journal was lengthened outside SQLite's locks**, where another program could have been writing it. That now happens inside an empty write transaction.
- **The machine took an id from a greeting that had outlasted a sleep**, if that was of 5 to 10 s: the late answer doubled its patience, and then counted under the doubled one.
  `outbox-sleeps` showed it only when the answer was read before the put's wait had ended. All four machines now greet again, which costs a round trip on a link that slow.
- **We made `awrite` a coroutine**, which starts only when it is awaited. An independent test showed that `as_completed` then shuffles one key's writes. The call now starts the write.

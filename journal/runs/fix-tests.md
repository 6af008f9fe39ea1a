# Independent tests of the fixes since 11942f21

Each find has its page in [the bugs](../bugs). One lost an acknowledged write in a cluster: [a recovery that revived more than it had listed](../bugs/recover-revives-unlisted-shards.md). This page has what held, and the leads that nobody has followed.

| Part | What held |
|---|---|
| The core, at f855dcaf | Wrong clocks on 3, 4 and 11 nodes. Filters over their memory, with 28 million keys. 279 of 280 single bad sectors. 55,258 expiries. |
| The record of requests, at f855dcaf | 13 of 19 runs were clean. Two met `through-passes-a-change`, and two a start from the present that got earlier writes. Both are fixed since. One had a late deadline that the manual allows, and one an empty page of a history, which is probably allowed. |
| The same, with the ids of terms | Seven runs named no fork. All seven were faulted for an `EXPIRY` without its record, which [is now allowed](../bugs/expired-record-in-a-start.md), and for nothing else. |
| Clients and connectors | About 112,000 changes in four libraries, and 135,000 mixed writes, under kills, pauses and closes. 81,420 writes went to PostgreSQL, a fake Kafka and files through a live upgrade. No real Kafka was to be had. |
| The operator's tools | Upgrades from formats 2, 4 and 5 under load and kills, also with sidelined voters. About 60 rounds of `do-without`. S3 with killed workers. |
| The record of requests, at 1f5343d6 | Ten of 11 runs, among them 34 minutes with 321 faults, and 100 nodes. Only two judged the 10 s. The other had late deadlines and waits of 11 s on a starved machine, and was not repeated. |
| Clients, at 1f5343d6 | 36,000 mixed plain and asynchronous writes under faults. Programs and outboxes of 50b458a6 and 11942f21 in four languages. |
| The operator's tools, at 1f5343d6 | Restores of restored clusters under kills, an encrypted backup of 0.75 GB, and the console in a browser. |
| The record of requests, at 7f31f5b0 | Five of seven runs. The two with jams of seconds had late answers, two superseded writes and an old `now`, which were not traced. Five more passed under DNS names, up to 6c42ca58. |
| Clients, at 7f31f5b0 | About 55,000 writes of outboxes in four languages, through lapsing tokens, recoveries and restores. After those last two, the checker excused any missing write. |
| The operator's tools, at e2d4d130 | Upgrades from formats 5 and 7 with TLS, expiring records and `--follow`, and then settings, joins, a removal and a retirement. |
| The record of requests, at c9cf9aa0 and 77a06003 | Twelve runs on 3 to 10 nodes had no loss or wrong answer. One had deadlines up to 1.8 s late behind a delay of 0.48 s, which was not traced. The first four were faulted for an `EXPIRY` that is now allowed, and were not checked again. |
| Clients, at c9cf9aa0 | Programs, outboxes and cursors of 50b458a6 and 11942f21 in four languages, across an upgrade. 122,128 changes and 8,191 puts under faults. |
| The operator's tools, at c9cf9aa0 | Six upgrades from formats 4, 5 and 7, under kills. An encrypted `--follow` to SeaweedFS. Recoveries, full disks and replaced machines. |
| The simulator, at bf2affb0 | 21,000 fresh seeds, in 21 families. |

Of 152 outside scripts, 147 passed at c9cf9aa0, two of them only when run again beside a control, on a crowded machine. The other five show known issues.
Outside scripts that could no longer set themselves up [are ported](findings-ported.patch), and passed at 1f5343d6. Those with wrong clocks need the `preload.c` of `test/known`.

## Tests that are weaker than before

- The ids of terms now hide ten planted bugs of forks. Those are tried with that check masked, and only when they are drawn.
- No sample has sidelined voters, or a recovery under format 5. Both were upgraded only by hand, and the second has a unit test.
- The simulator takes a start's current tips from its oracle, so it does not try the real proofs.
- With three replicas, the test of a paused copy excuses its counts at any change of owner. With one it keeps them.
- No test has a library's consumer behind a cut link, or any consumer behind two. `TestChangesGoRoundACutLink` has one cut.
- The simulator excuses any `TRIMMED` on small logs, and has no revocations. The newest rules on which disks to trust have no planted bugs.
- The simulator has no joining nodes, and no test of real processes has joiners that were given shards.
- The test of a hot shard passes if its overtaken consumer read at most twice as fast as the writers, even if the nodes had slowed it.
- The test of a burst on a full disk passes without the ballast too.
- The scripts that had the gaps of tokens and the re-dating of outboxes undone have no successor among the tests.

## Leads

All are from reading, unless they say otherwise.

- A second recovery, after one under format 5, can make a search overstate how far back it could see.
- In one run of 21, records were absent after an upgrade from format 6 during a drain. Another cluster had probably taken its ports, and its data was not kept. All 18 runs in network namespaces were clean.
- `status` once said `healthy` just after an upgrade, while a catalog that could not come up was `starting`.
- Writes waited 10.4 to 11.2 s after all nodes had changed addresses, on a crowded machine.
- A catalog's joiner with neither a term nor an entry starts anew, and could take the id of a successor's voter at its address.
- A put-back disk that is cleared and then restarts counts as proven, so two such disks might undo an edit of the catalog.
- When stopped originals booted beside a node of their running copy, all three were called gone back, waited for an operator, and showed the copy's setting. That was seen three times.
- After an upgrade with all disks full, one node stayed down until it got room. That was seen once.
- Just after a restart, a log that is cut for room may give `oldest` no head start.
- Shards follow every flap of a very late link, with no backoff.
- `shard recover` retries a rebuild's final 403 for as long as it waits out any outage, and only then fails.
- A node that has not yet held its whole ballast, and meets a full disk in its first minute, waits for all of it.
- A restore names a successor's backup that is under another key, but leaves out its revocations.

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

Outside scripts that could no longer set themselves up [are ported](findings-ported.patch), and passed at 1f5343d6. Those with wrong clocks need the `preload.c` of `test/known`.

## Tests that are weaker than before

- The ids of terms now hide ten planted bugs of forks. Those are tried with that check masked, and only when they are drawn.
- No sample has sidelined voters, or a recovery under format 5. Both were upgraded only by hand, and the second has a unit test.
- The simulator takes a start's current tips from its oracle, so it does not try the real proofs.
- With three replicas, the test of a paused copy excuses its counts at any change of owner. With one it keeps them.
- No test has a library's consumer behind a cut link, or any consumer behind two. `TestChangesGoRoundACutLink` has one cut.
- The simulator excuses any `TRIMMED` on small logs, and has no revocations. The newest rules on which disks to trust have no planted bugs.

## Leads

All are from reading, unless they say otherwise.

- A second recovery, after one under format 5, can make a search overstate how far back it could see.

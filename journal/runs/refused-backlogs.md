# Backlogs with refused writes

An independent test tried the four outboxes as of 6741239e. It found no write lost, doubled, out of order or misreported.

## What ran

It used the conformance suite's rig and drivers, with three nodes, 16 shards, 80 keys and 50 puts at once. Each result was compared with the stored histories, and with what earlier lives of the program had been told.
Each library ran each case once with 43% of its writes out of the token's scope, and up to 2,000 writes. All cases but the full disk ran again with 0.2%, and 3,500 to 6,500 writes, so that windows could fill. The cases were not kept.

| Case | Result |
|---|---|
| A backlog, and more puts while it drains | Right |
| The same with lost requests and answers, 12 kills of the program, two restarts of nodes, and a second program on the file | Right. The second program was refused. |
| That again with a window of 4 s, and two absences of 6 s | Right |
| Two live copies of a file, with lost requests and answers | Right in both |
| A disk of 1.2 MB that another program keeps filling, and events of up to 8 KB | Right. No refused put applied. |
| Two of three disks lost in mid-backlog, and a forced recovery | Up to 17 writes a run ended as expired, with `LOST`. Some had applied and some had not, and we did not trace each. All others were right. |

The last case first had a window of an hour, and timed out: a recovery then waits over four minutes, and the rig only three. It was given a window of two minutes.

On four crowded cores, a plain backlog drained at 100 to 180 writes a second with 43% refused, and at about 1,000 with 0.2%.

## Replaced tests and proofs

| What | Verdict |
|---|---|
| The tests that replaced `refused-writes-hold-up-an-outbox` | As strict, and they check histories too. The conformance case waits longer, but against a window of an hour. The old script passed 3 of 3. |
| `CANCELLED` for a refused write, in the random test | Sound. The test still demands that just the other writes apply. |
| The new `random.jsonl` | No older story's transcript changed with it. |
| `TestALongHistoryGivesItsRoomBackSoon` | It was stricter in time and in cases, but counted only the tables in use. It now counts the files too. It starts no node. The old script, which does, passed 3 of 3. |
| The two histories of [lost-claim-doubles-a-follow-up](../bugs/lost-claim-doubles-a-follow-up.md) | Too wide. The target's changes name the write, which we saw in the bug's own script. The page now says so. |
| The narrowed claims of [old-outbox-backup](../bugs/old-outbox-backup.md) and [revoked-token-expires-queued-write](../bugs/revoked-token-expires-queued-write.md) | Sound, by reading, for what the cluster keeps today. |
| The load's `checkDeadline` | As strict in a run without a stall, and weaker otherwise. One call of 1 s excuses 2 s for the rest of the run, in every shard, whatever slowed it. So it no longer sees [laggard-puts-off-deadlines](../bugs/laggard-puts-off-deadlines.md). |
| [The recorder's `putOff`](recorder-deadlines.patch) | Weaker. The old rule was stricter than the documents. The new one excuses any fault of a minority, in every shard, where they excuse an owner's restart. It also allows less than their 2 s for one restart. |

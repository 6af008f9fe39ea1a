# An independent test of the catalog and readiness

It ran on 2e82141a, with real processes on three crowded cores, and three nodes unless said. Each run was made once. Only the backup's had a load of writes. After each rebuild, move and join, one acknowledged counter was read back right.

| Run | Result |
|---|---|
| One client's edits, while one to three members of etcd were paused for 2 to 6 s at a time | Of 3,362 edits, 19 took over 2 s, and none was made twice. With 1.1.0, 7 of 2,675 were. |
| The same with four clients that moved shards | One of 2,168 failed, with "not available: another edit came first". |
| A rebuild, killed after 0 to 2.5 s, six times | It came back by itself twice, and otherwise by one more rebuild. |
| A rebuild cut short, and run again while that node was down, or cut short again once it was back | The catalog came back. |
| A rebuild cut short on two nodes, the first still down | [Every node refused another](../bugs/two-cut-rebuilds-refuse-a-third.md). |
| Ten moves of all nodes, with up to 11 kills in each, and one further move before the last had ended | All ended with no operator. No founder was seen to begin a new catalog more than twice in one move. |
| Five nodes, of which one was removed and joined again, four times: also by an old map, and killed meanwhile | It joined each time. |
| `/readyz` after those, and after restarts | Whenever all were ready and the catalog worked, it had three voters. `?traffic` was 200 sooner. |
| `refused list` beside a wiped shard | It named that shard at once. Beside one whose nodes are down, it [waits in silence](../bugs/refused-list-waits-in-silence.md). |
| `backup verify`, after `--follow` was stopped twice | It named one gap. Both its ends restored, and a microsecond inside either was refused. A time in the other stop restored. |

Not run: TLS, a loss of power, a full disk, and gRPC's health check.

## The tests that were replaced

These verdicts come from reading, and add to [an earlier test's](time.md#the-tests-that-were-replaced). The stories on clocks, deadlines and the window were also run, as were the catalog's new tests, and pass.

| Test | Verdict |
|---|---|
| The script on readiness after a rebuild | Stricter in the catalog's package. But it asks `Ready()`, and takes no disk away, so it does not cover the way from there to `/readyz`. |
| The script on an interrupted rebuild | As strict, and no longer a race. It writes the disk that a crash would leave. |
| The script on a removed name | Stricter: it demands the old number, and then a new one. |
| `seat_test.go`, `move_test.go` | As strict. `settled` treats the two states that were merged alike. |
| `TestRPCHealthFollowsReadiness` | Stricter. |
| `load_port.go` | As strict: the same constants and limits. Excess copies are now counted one by one, as the real port does. |
| `TestANearLinkIsNeverBraided` | As strict on strands, whose counter outlasts a link. Looser on delivery: it allows three breaks for any reason, and does not count the other end's dials. |
| Stories on a cut-off minority, starting nodes, a fast client, and order in a cut | As strict or stricter. Order in a cut is no longer tried across a partition, where a minority now tells no time. |
| `TestLastOwnersArePausedTogether`, and a recovered shard's backup | The same demands, of half of the nodes. |
| `TestOneOfTwoIsSuspended` | Looser: the time may be 30 s behind until the third is back. |
| Stories that use `keepsResult` | Looser: `EXPIRED` with the result passes within the window. The result itself is still demanded. |
| `TestATieThatWentOnAgesNoId` | Gone, rightly: it needs two of five to serve. |
| `TestStartOnSlowClocksResumesFromTheLog` | Looser: the time may go back by 10 s. |
| `tooOld` | Stricter, as an id below the horizon is refused on any clocks. After a wake, its excuse covers all nodes for the lead, and not just the one that slept. |
| `checkExpired`, for an id from before a shard's first entry | Wider than its seeds need. On wrong clocks it also skips the checks that a result is kept and a look-up is answered. |
| `check_feeds.go` | Looser: one wrong monotonic clock excuses a short wait at every node. |
| `dropSetAside` | As strict. It changes what a survey hears, and not the check. |
| The restore of an old lag | Stricter: a real backup of format 4, and a real deadline. |
| The changed tests of `owner` and `record`, and `original` after a recovery | As strict, for the new rules. |
| `TestTheMonotonicClockFollowsTheRawOne` | As strict on suspensions. It no longer steps the wall clock. |
| `TestMixedSeeds`, the rolling upgrade, and the stories on reboots | As strict for what is left of the code. The upgrade also retries a write across each restart. |

The tests of package `clock`, and the planted bugs, were not compared with the old ones.

## The old scripts on clocks

| Scripts | Verdict on what replaced them |
|---|---|
| bare-majority-never-ends-a-tie, healed-cut-ends-a-lag-unseen, old-tie-revives-ids, go-client-waits-for-its-own-seq | As strict or stricter. |
| fast-clocks-never-mended, slightly-slow-clocks-erase-records | Stricter: a life is bounded from both sides. |
| expired-record-holds-follow-ups, half-down-holds-follow-ups | Stricter at 1 s, but with no second client, and in the simulator. |
| small-leaps-add-up | It catches the old 3.6 s, but allows 3 s. |
| missed-end-of-a-tie-puts-off-deadlines | As strict while the others run. After a start of all it allows 8 s. |
| overruled-jump-ages-an-id | As strict, for an id stamped before the cut. None can be stamped in it. |
| future-id-holds-up-its-shard, recovery-on-mended-clocks, restore-of-mended-clocks, restore-on-slow-clocks | As strict for an id with a lineage. Without one the proof holds for a node: a lost id and a new one have the same bytes. A node could refuse all such ids, so to take them is a choice. The last script is kept. |
| late-mended-clocks-refuse-new-tokens | As strict for clocks mended after a minute. The proof holds for the rest. |
| minority-waits-after-an-outage, long-pause-stops-a-minority, slow-clock-keeps-a-restarted-node-out | The demand is reversed on purpose. The proof holds once a lease has passed. |
| one-fast-clock-revives-old-ids, fast-clock-makes-an-outage-a-jump, one-paused-machine-puts-off-all-deadlines | As strict on ids, and looser on records, which may be late by the outage. The proof holds only across reboots, and so not for the paused machine's script, in which none reboots. |
| all-suspended-then-restarted | The proof holds. The story demands that nothing goes early, and bounds the lateness. |
| slow-node-in-a-tie-puts-off-deadlines | The proof holds. The story bounds the lateness at 6 s in 55. |
| starting-node-trusts-own-clock | The script is kept. It stays by choice, and is not impossible to fix. |

# An independent test of time and the upgrade

It ran on 8f1eb956, with real processes on three cores and the clock shim of `test/known/probes/clocks`. Each run was made once, and lasted two to three minutes.

The load was 80 clients over HTTP, at about 400 writes a second. Some gave records 3 to 27 s to live, with a follow-up, watched them go, and retried their ids.
Others appended, trimmed, deleted and expired histories, and compared reads with a model. **No record went over a second early or came back, no id or token revived, and no event was lost.**

| Run | Writes | Result |
|---|--:|---|
| 4 nodes: kills of one and of all, and wiped disks | 66,877 | 10,437 histories matched. 30 s after a last restart, none of 163,015 erased or deleted events was in a store, where live ones were found. The logs had them, as documented. |
| 4 nodes: steps of up to a day, leaps, a frozen machine, pauses of all, starts on a wrong clock | 61,673 | Writes waited only in pauses and starts, or at the frozen node. |
| 6 nodes, cut 3 to 3 and 2 to 4, with clocks going wrong in the cut | 40,602 | Both halves told the time. |
| 1.1.0 upgraded under load, after a stop and after a kill, with eight kills as the wait ended | 63,098 | Deadlines were late by the outage. |
| 4 and 12 nodes, idle, restarted and killed in turn | | Deadlines did not move, except by 1.1 s for the 12 kills, on crowded cores. |
| Exactly half of those, one clock an hour fast, slow or leaping | | The longest write took 0.4 s, and 2.6 s at a restart. |
| Tokens across steps and starts a day either way, and a wiped disk | | As documented. |

Not run: data of 1.0.0, `--upgrade-without`, a loss of power, and a high rate.

## Found and fixed

- [An old `backup --follow` spoilt its series](../bugs/old-follow-spoils-its-series.md).
- [A leap ended an early write's wait](../bugs/leap-ends-an-early-writes-wait.md).
- A node that was cut off took 2.1 s over each refusal by HTTP, as the port waited for a time to put in it. It now takes 1 ms (`TestANodeThatIsCutOffRefusesAtOnce`).
- A shard that had no owner while all its replicas restarted put its deadlines off by all that time, 52 s here. The rules allow that, and the manual now says so.

## The tests that were replaced

These verdicts come from reading. Of the simulator's stories, those on deadlines were read. For the others, only that the named tests exist and pass was checked.

| Test | Verdict |
|---|---|
| Erasures, by `check_odometer.go` | Stricter on wall clocks, as it takes no word of the product's. Looser once a monotonic clock is wrong: 3 s or 9 s, and with wild ones a tenth and a second a leap. |
| `checkExpired` | Looser, as the design is: an id may expire early at a change of owner on wrong clocks. It then demands `original`, and that the id stays expired. |
| `mayBeAhead` | Stricter on right clocks, and looser by the lead on wrong ones. |
| Stories on deadlines | Each bounds a life from both sides. They allow an outage and 8 s of lateness. |
| `TestASeqFarAheadWaitsOnlyForWhatMayBeInALog` | Weaker. While a node is away, a write without a lineage now goes after 2 s, and a leap may gain 4 s or 16 s. So a cut can then lose that client's order. |
| The other two changed tests of `early_test.go` | As strict, for the new rules. |
| `lags` in `settle.go` | Looser by one empty entry for 3 s, which hides no write. |
| `TestLateAcksKeepContactOnceANodeIsLost` | Weaker, at 4 s for 1 s. |
| `rolling-upgrade-loses-writes` | As strict. |
| `CheckOrder` | As strict within an identity, and stricter across two. |
| `settleAll` in the store's tests | As strict: the limits are the same. |
| Tests of running beside formats 2 to 4 | Gone with their code. Nothing had played an old verb against new nodes, which is how the first bug got by. |

| Proof | Verdict |
|---|---|
| one-fast-clock-revives-old-ids, and a start on fast clocks | It holds after a reboot. If only the processes stopped, the machines' boot clocks tell the two histories apart, so lateness and `EXPIRED` are then a choice. |
| minority-waits-after-an-outage | It holds once a lease has passed, as a recovery waits for one. To stop sooner is a choice. |
| all-suspended-then-restarted | It holds, where no clock counts the pause. |
| slow-node-in-a-tie-puts-off-deadlines | It holds. |
| late-mended-clocks-refuse-new-tokens | It holds. A token can still revive after a long outage, if most clocks are set back within 10 minutes. |
| starting-node-trusts-own-clock | It holds. |

## The other stories

A later reader, who had written none of them, compared these with the scripts of 1.1.0.

| Script | Its replacement |
|---|---|
| bare-majority-never-ends-a-tie, go-client-waits-for-its-own-seq | Stricter: 5 s for 25, and 2.3 s for 10. |
| small-leaps-add-up, old-tie-revives-ids | As strict: the same faults and limits. |
| minority-waits-after-an-outage, long-pause-stops-a-minority, slow-clock-keeps-a-restarted-node-out | Reversed, as the design is. Each fault is then played on half of the nodes, with a tighter limit. |
| overruled-jump-ages-an-id | It stamps before the cut, as a cut-off node tells no time. It is stricter in age: 28 s for 20. |
| one-fast-clock-revives-old-ids, fast-clock-makes-an-outage-a-jump | As strict on ids. Records may be late by the outage. |
| recovery-on-mended-clocks, restore-of-mended-clocks | Weaker: they sent only ids with a lineage. Both are expected failures again. |

`engine/clock` had 1,466 lines in 1.1.0, and 738 with the new design. With the fixes below and those of the boot clock it has about 800, so it is no longer half. The odometer has about 350 more in other packages.

## Late deadlines

These ran after [the fix](../time.md#what-befalls-a-minority), by its author, on two crowded cores. Each was made once.

| Recorded run | Reads of a deadline | Later than acknowledged |
|---|--:|---|
| Pauses, cuts, stops and old disks, beside far, slow and lossy links, before the fix | 1,186 | 37, by up to 1.2 s |
| The same seed after it | 1,183 | None |
| Twelve kinds of a minority's faults to draw from, beside moves | 2,758 | 2, by up to 1.2 s. They lived through a link of 500 kbit/s. |
| Five nodes, with outages, pauses of all and overloads to draw from too | 2,468 | Some, and none by more than the checker allows |

[The recorder's check](recorder-deadlines.patch) now follows the manual. It can't see a message's time or a shard's owner, so it takes the delays that it has injected, for every shard.
It fails [the record that showed the bug](links-and-overload.md), but passes the first one above, whose slow links could have cost as much. The second passes without the patch too.

`bench` now excuses a late deadline only by stalls of its own shard, or of all, and by one second of earlier ones. It knows a deadline to a second.
`--aged 500000 --shards 200 --reads 1` passed with one node paused for 12 s in the fill, and with all paused for 5 s and then offered six times what they could take.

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

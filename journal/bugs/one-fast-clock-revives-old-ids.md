# one-fast-clock-revives-old-ids

**State.** Fixed for ids by [the new design of time](../time.md). Records are late by any outage, which is now the rule.

**Found by** an independent test of the fixes for ties, which caused it.

**How it showed.** One node of three was down, and another's wall clock was an hour fast. After an outage of all, an id got its outcome at four windows, and a record was served past its deadline. Nothing was lost, or applied twice.

**Cause.** With a node unheard, the one fast clock may be the right one, so the outage may have been a jump (`clock/skip.go`). The nodes err towards keeping.

**Fix, in 1.1.0.** Nodes also note what the earliest of the clocks that are ahead showed, if another agrees with the time. If most wall clocks have not reached that at the next start, none of those was right, and the whole gap is an outage.
The simulator's check of the window no longer excuses a clock that has gained. It may therefore meet what is left, though 17,000 seeds did not.

**Left, in 1.1.0.** A clock that is fast by less than the outage lasts still keeps ids and records for that much longer. So does one that is still fast at the start, while the third node is still down, by up to the outage.
The first can't be fixed in general. Two nodes start, one 30 s fast, stop for a minute, and start on right clocks. Or the other was 30 s slow, and they stop for half a minute. Their disks and clocks are the same in both,
and a record that must be gone in the first must live in the second. A clock that is stepped while its node runs could be told apart. That was not built: it reads the same as the mending of a slow one, and a mistake there [ends things early](start-after-a-tie-expires-ids-early.md).

The simulator meets the same lateness in two other ways. In seed 8905154 one node of five wakes from a suspension 1.9 s behind, and notes that just before all stop: an id then gets its outcome for 1.7 s too long.
In seed 1000000000004003824 a lone node starts on a slow clock and then on a fast one, and a deadline makes up for a lag from before any clock showed it.
Seed 1000000000000201451 looks the same, and was not traced: after one clock has been slewed fast, a start of all counts 1.7 s as a jump, and an id outlasts its window.

**Cost, in 1.1.0.** If the time goes by a slow clock, and the only other one is fast, a start of all counts the lag as an outage. Most clocks are wrong then.

**Now.** An outage counts towards the window, whatever the clocks showed before it. It never counts towards a deadline. Two histories look the same to nodes that have rebooted: an hour's outage on right clocks,
and a second's on clocks that are an hour fast. To erase is right in the first, and is a loss in the second.

**Test.** `TestOneFastClockMakesNoOutageAJump` and `TestAnOutagePutsOffADeadlineByItsLength` in `internal/verify/sim`.

# Fresh seeds for 1.4.0

These seeds of [the simulator](../../internal/verify/sim/README.md) had not been run before. All are in format 9, at commit d60bfeb8. None gave a wrong answer or lost a write.

| Family | First seed | Seeds | Failed | A statement was used in |
|---|--:|--:|--:|--:|
| The real store | 3005000000011000000, and the next three millions | 4 × 5,000 | 0 | |
| Writes with parts | 7500000011000000 | 10,000 | 0 | |
| The same, with forced recoveries and follow-ups | 9207500000011000000 | 5,000 | 0 | |
| The same, with restores and recoveries | 9007500000011000000 | 5,000 | 0 | |
| A minority away | 15000000011000000 | 15,000 | **4** | 3,223 |
| The same, with forks | 6015000000011000000 | 5,000 | **1** | 1,525 |

## The five failures

All five still fail. We changed no check for them.

- In seeds 15000000011007147, 15000000011008510 and 15000000011012482, a disk is taken for a fork. That is the message of [an open bug](../bugs/old-disk-forks-from-a-fellow.md), which stops two nodes until an operator chooses. We did not read their stories.
- In seed 15000000011012661, two of five nodes are away when a third is destroyed and removed. The two that are left are then exactly half of the map, and wait up to 2 s for better rows before they tell the time, as `weighFew` in `engine/clock` intends.
  The check demands the time as soon as their link has been good for 2.5 s. They were 0.3 s late by that rule. With the check made a log line, the seed passes.
- In seed 6015000000011002098, one replica of a shard comes back from a long stop, just as a second gets a copy's disk and sets that aside by itself. The first rightly waits for `do-without`, and says so.
  The simulated operator runs that command only for disks that the operator has given up, so the shard stays stopped.

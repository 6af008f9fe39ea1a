# id-outlives-its-window

**State.** Fixed. The fault was the checker's.

**Found by** the simulator, in one of 6,000 fresh seeds.

**How it showed.** In seed 7700289 an id that seemed past its window was not rejected.

**Cause.** The id was 0.7 s old, in a window of 2 s, so `EXPIRED` would have broken a promise. Most wall clocks had just ended a tie by a jump of an hour, by which no id ages.
The write had not applied, and rightly got `NOT_APPLIED`, `NEVER_ARRIVED`.

The checker missed that jump. It compares a node's time after a round with the fastest time known, and the node had answered `EXPIRED` to an old id in the same round. Checking that answer had brought the fastest time up to date.

**Fix.** The checker compares with the time from before the round. No rule has changed, and the seed plays as it did.

**Cost.** None.

**Test.** `TestAJumpBesideAnExpiredIdIsSeen` in `internal/verify/sim`.

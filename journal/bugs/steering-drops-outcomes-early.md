# steering-drops-outcomes-early

**State.** Fixed. It is in 1.0.0 too.

**Found by** reading the simulator's check of the window, which excused it.

**How it showed.** Cluster time is behind the wall clocks, and catches up by 1%. An outcome is then dropped that much before `--keep-outcomes` is over: up to 13 minutes by default. Its look-up gets `EXPIRED`.

**Cause.** Only the window's grace was allowed for, which covers the steering over a window and not over a day.

**Fix.** The time beyond the window counts for a fiftieth more (`Advance` in `engine/once`). The check has lost its excuse.

**Cost.** Completion records take 2% more room.

**Test.** `TestSteeringCostsNoOutcomeItsTime` in `internal/verify/sim`.

# old-ids-shut-out-new-writes

**State.** Fixed.

**Found by** the simulator's seed 8000000000000002367, at `73982ab`.

**How it showed.** After an outage of an hour, with shrunken limits, a new client could not write for 10 s. The seed passed again once the simulator's clients looked such ids up, but the cause was still there.

**Cause.** Admission serves the oldest `seq` first. That is fair as long as a write that gets its turn is done. But an id that is [too old only by an outage](../wrong-clocks.md#time-that-nobody-witnessed) has no final answer for minutes, so its retries kept the head of the queue.

**Fix.** A write or a cancel that is over 1.1 windows old can't apply, and takes its turn as a look-up does. With only such a change, the seed passes at that commit.

**Cost.** None known.

**Test.** `TestWritesPastTheirWindowShutOutNoNewOne` in `internal/engine/admission`.

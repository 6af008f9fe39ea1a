# sleep-case-stops-too-late

**State.** Fixed. It was a bug of a test.

**Found by** the conformance suite, once, on a crowded machine.

**How it showed.** `python/outbox-sleeps` failed with "the write had its id while it could not be sent".

**Cause.** The case sent SIGSTOP, and passed the node's answer on at once. Linux hands that signal to one thread, which stops the others when it next gets a core.
Until then the outbox's thread ran on, and rightly gave the write an id: it had not slept yet.

**Fix.** The answer is held until the kernel reports that the program has stopped. The case's limits are as they were.

**Cost.** None.

**Test.** The case itself. To see the race, give the driver's main thread `SCHED_IDLE` on a busy core.

# all-suspended-then-restarted

**State.** No fix is possible for what is left, which [the operators' page](../../docs/operators/settings.md#clocks) states as a limit.

**Found by** an independent test of the core, which checked a record of clients' requests.

**How it showed.** All nodes were suspended together for 45 s, with right wall clocks. A record was then read 38 s after its deadline, and an id applied far past its window.
At the next restart of all, a record with 40 s to live was erased after 7 s, and a retry of that age got `EXPIRED`.

**Cause.** The monotonic clock leaves a suspension out, so it looked like a step of all wall clocks, which cluster time follows only by 1%. The restart then took what was left for an outage.

**Fix, in 1.1.0.** Nothing ends early any more, as nodes now note [how far the time is behind](start-after-a-tie-expires-ids-early.md). And on Linux a node adds the suspension to its monotonic clock, from `CLOCK_BOOTTIME` (`node/sleeps.go`). It is then only a pause.

**Cost, in 1.1.0.** While most nodes are down, a suspension of the rest now [stops them as a pause does](long-pause-stops-a-minority.md).

**Left, in 1.1.0.** A virtual machine's pause may move only its wall clock. For most nodes together, that reads just as if their wall clocks had been stepped, which must erase nothing. So records and ids end late, until the time has caught up or all restart.
Nothing applies twice. A suspension on other systems than Linux is the same.

**Now.** Two histories give every node the same readings of both clocks: all machines stand still for 45 s, and their wall clocks are then set right; or all run on, and their wall clocks are stepped ahead by 45 s in error.
To count the 45 s is right in the first, and erases records early in the second. So they are left out, and things end later by just that much.

To break that, one needs a witness that differs. A node that ran on is one, and the vote uses it once half have. The boot clock is one, and is used where the machine lets it count the pause.
A client's `seq` from a clock of its own is none, as the same time server may have stepped that clock, and any client could then erase records. A hypervisor may announce a pause to its guests, but these histories are of one that does not.

**Test.** `TestAnUnnoticedSuspensionOnlyPutsThingsOff` in `internal/verify/sim`.

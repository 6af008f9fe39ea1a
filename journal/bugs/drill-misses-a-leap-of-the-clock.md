# drill-misses-a-leap-of-the-clock

**State.** Fixed. The fault was the checkers'.

**Found by** `TestShortDrill/plain`, once, in CI.

**How it showed.** Ids expired inside their window of 5 s after all nodes were killed. The test took 57 s, and its logs span 79.

**Cause.** The machine's wall clock had leapt by 22 s, as it does when a virtual machine is paused and its monotonic clock does not count that.
Nodes that start take their time from the wall clock, and [an outage ages ids](cold-start-on-fast-clocks.md). After a pause those really are so old. But the load and the audit told an id's age by the monotonic clock alone.

It was repeated with a build whose `time.Now` leapt by 22 s at a set moment, in all processes of a drill: 148 retries "expired inside the window".

**Fix.** A drill measures how far the wall clock has outrun the monotonic one since its nodes first started (`trace.Leap`). Both checkers add that to an id's age, and the report says so.
On a machine whose clock does not leap that is zero, and they are as strict as before. The check by the cluster's own `now` is unchanged.
The same build then passed, with the leap before the faults and between them.

**Cost.** In a run with a leap, an id that expires early by less than the leap is caught only if the answer's `now` shows it. `waybill audit` on a kept trace knows of no leap.

**Test.** "An id expires earlier than a leap of the wall clock explains", in `TestEveryCheckCanFail` of `internal/verify/audit`. No test steps the clock.

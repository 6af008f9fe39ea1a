# cold-start-on-slow-clocks

**State.** Fixed, but for [a write that has its id already](future-id-holds-up-its-shard.md).

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** Two nodes of three are down for 40 s, and a Python client stamps a write from the last one. That goes down too, and all
start again on wall clocks that are an hour slow, so cluster time resumes from the log. Each new write of the client is
then refused with CLOCK_AHEAD until the time has caught up, though every node is ready. Java and TypeScript are alike.

**Cause**, by the lines of 1.0.0. Cluster time resumes from the log, below what a node had told a client. The libraries never stamp an id below their last.

**Fix.** Each node [logs the time](../wrong-clocks.md) once a second, with or without a majority, and a start of all resumes from there. A client that went on counting through the outage is still ahead.
The Java, Python and TypeScript libraries take a new identity when their last `seq` is over 5 s ahead, and the step is [more than a leap's end](cut-after-a-small-leap.md). A write with an id from the future ends as unknown at once. Before a later write to its key they try to cancel it, and if that is refused [the later write is not sent](write-passes-a-future-id.md). An outbox must send such a write in the end, so it [passes over its shard](outbox-waits-for-one-shard.md).

**Cost.** Until its time comes, nothing can shut out an id from the future. Later writes to its key are refused meanwhile.

**Test.** `time-steps-back` and `outbox-time-steps-back` in `clients/conformance`, and `TestStartOnSlowClocksResumesFromTheLastTimeTold` in `internal/verify/sim`.

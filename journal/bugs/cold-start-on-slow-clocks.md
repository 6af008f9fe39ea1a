# cold-start-on-slow-clocks

**State.** Open.

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** Two nodes of three are down for 40 s, and a Python client stamps a write from the last one. That goes down too, and all
start again on wall clocks that are an hour slow, so cluster time resumes from the log. Each new write of the client is
then refused with CLOCK_AHEAD until the time has caught up, though every node is ready. Java and TypeScript are alike.

**Cause**, by the lines of 1.0.0. Cluster time resumes from the log, below what a node had told a client. The libraries never stamp an id below their last.

**Fix.** None has been tried yet.

**Test.** `test/known/cold-start-on-slow-clocks`, which is expected to fail.

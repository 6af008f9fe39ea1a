# removed-node-outruns-its-test

**State.** Fixed. The bug was in a test.

**Found by** the stage `race-nodes` of CI.

**How it showed.** `TestRemovedNameJoinsAnewThoughItFirstTookItsOldNumber` failed once with "n5 ended by itself: exit status 0".

**Cause.** The test removed a running node and then killed it. A removed node stops by itself, and under the race detector it did so before the command had exited. The test's cluster reports every such exit as a crash.

**Fix.** The test kills the node first. Its story is otherwise the same: n4 is down during the removal, and is the only node that answers the new n5.

# woken-node-answers-expired-id

**State.** Fixed. It was never released.

**Found by** an independent test of the core.

**How it showed.** A node is paused until an id is over 1.2 windows old, while a copy of its write waits in a socket. It wakes, and answers with the result that it remembers, where `EXPIRED` is owed.

**Cause.** A node that has just woken gives its time as 0, which `recognize` in `transport/server` took for one inside the window.

**Fix.** Such a copy goes to the owner.

**Cost.** None.

**Test.** `TestNoCopyIsRecognizedWhileTheTimeIsUnknown` in `internal/transport/server`.

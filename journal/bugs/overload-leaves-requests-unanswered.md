# overload-leaves-requests-unanswered

**State.** Open.

**Found by** the sweep of load, before 1.0.0.

**How it showed.** With 900 hub servers at three times the capacity, a request lay unread for over 30 s. In five seeds one waited over 10 s beside a slow processor, and in one, waiting work passed its memory.

**Cause.** An overloaded node leaves requests unread in their sockets, where no time-out sees them.

**Fix.** None has been tried since 1.0.0. [The journal on load](../load.md#what-is-still-missed) has what was tried before.

**Test.** `test/known/overload-leaves-requests-unanswered`, which is expected to fail.

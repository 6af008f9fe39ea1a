# young-requests-refused-as-overdue

**State.** Fixed, by undoing the change that caused it. It was in no release.

**Found by** an independent test of the fix of [overload-leaves-requests-unanswered](overload-leaves-requests-unanswered.md).

**How it showed.** With 2,000 streams of 128 writes, a sixth of the requests were refused for having lain unread, on streams where no answer took 3 s.

**Cause.** Each mark of a stream's backlog added 32 KiB for what might have left the kernel and not yet been handled. That is about 600 small writes, which the client had not even sent.

**Fix.** The port no longer refuses what has lain unread. Before that, we compared marks with the bytes that turns had handled. That left no such refusal in one run, and 1,728 in another, for over 500,000.

**Cost.** That older bug is open again.

**Test.** None of its own, as the code is gone. The script that showed it was run again.

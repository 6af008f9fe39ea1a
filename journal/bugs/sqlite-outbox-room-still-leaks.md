# sqlite-outbox-room-still-leaks

**State.** Fixed, with [outbox-room-leaks](outbox-room-leaks.md), which has the fix, its cost and its tests.

**Found by** an independent test of the clients.

**How it showed.** A Java, Python or TypeScript outbox had queued writes of 240 KB, or writes with long results. Beside a program that went on filling the disk, it sent one or two, and then none.

**Cause.** It gave its room away in quarters, each too small for such a commit, and the other program took them.

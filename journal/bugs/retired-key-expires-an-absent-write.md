# retired-key-expires-an-absent-write

**State.** Fixed in format 9, and in part in format 8.

**Found by** an independent test of the operator's tools.

**How it showed.** A queued write gets its id, and its token's key is retired within the window. The device is offline until it has its next token, over `--keep-outcomes` later.
The write ended as `EXPIRED`, which is honest, and never applied. So it would after such an absence without any change of keys, but a revocation would have saved it.

**Cause.** A node had a [roll](revoked-token-expires-queued-write.md) made only when it refused a name for a retired key.

**Fix.** A node notes the second in which it last found each writer's token good. When it drops a key, it cuts off those who have used that within the window (`token/absent.go`).
The moment is no later than the device's last ids can be, so a node that drops the key late still covers them. A later refusal has its own moment, as before.
A moment only says when to make a roll, so a wrong one can't double a write.

| Not built | Why |
|---|---|
| Cut off each writer that has shown no token of a kept key | Each idle device would cost a roll in every shard, though it can have no id in that span. |
| One roll for all of the key's names | A shard does not know which key a name had. It would keep a share of all outcomes for good, in a new kind of record. |

**Cost.** A name that used the old key within a window of its end costs as much as a revocation, even if it has its new token by then. It may cost a roll for each node that it used.
A change of keys that waits for a window and 80 s after the last old token's use still costs nothing. Each check of a writer's token reads one more word, and stores it once a second. That shows [no cost](../runs/bug-fixes.md#those-of-format-8).

**Left.** In an independent test the write still expired if the nodes had restarted in turn since the device's last request, or if its node was paused over the retirement for longer than the window.
Writers are only in memory, as for [a key that is retired under a stopped node](revoked-token-expires-queued-write.md). The pause has no test.

**Fix in format 9.** [The stream table](../stream-table.md) needs no list of writers, so none of that matters to it. `TestAQueuedWriteOutlastsAKeyThatIsRetiredUnderAStoppedNode` in `test` shows that.

**Test.** `TestAQueuedWriteOutlastsAKeyThatIsRetiredInItsAbsence` in `test`, and `TestARetiredKeyCutsOffThoseWhoHaveUsedItWithinTheWindow` in `internal/auth/token`.

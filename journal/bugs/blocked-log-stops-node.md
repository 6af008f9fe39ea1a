# blocked-log-stops-node

**State.** Fixed.

**Found by** an independent test of the clients, after 1.0.0.

**How it showed.** A node's volume stalled, and its standard error was a file on it. The node stopped altogether, while its port answered every call with `TIMED_OUT`.
Three of the libraries never left it for that. A pipe that nobody reads did the same.

**Cause.** The goroutine that drives the core wrote "not ready" to the log itself, and blocked. It had just published that; had it blocked in any other line, `/readyz` would have said yes for ever.

**Fix.** Lines go through a queue (`internal/base/spool`). The writer waits up to 0.1 s for a line, so a log that works still has it before a crash. While an earlier line is held up, nobody waits.
And `/readyz` fails if no round has ended for 4 s, whatever the cause.

**Cost.** Beyond 1 MiB of lines that wait, later ones are dropped, and the log then says how many.

**Test.** `TestNodeGoesOnWhileItsLogIsBlocked` in `test`, and the tests of `internal/base/spool`.

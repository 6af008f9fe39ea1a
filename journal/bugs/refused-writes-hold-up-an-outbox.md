# refused-writes-hold-up-an-outbox

**State.** Open.

**Found by** [an independent test](../runs/access.md) of narrow tokens.

**How it showed.** An outbox has a backlog of four writes to one shard, and the first and third are out of its token's scope. The second and fourth then wait until the window closes, which takes 15 minutes by default.
A longer backlog can meet that again and again. No answer was wrong.

**Cause.** The first is refused, and cancelled. The second is strict, so it gets `AFTER_FAILED`, and needs a new id. A lane gives none until all its ids have answers.
But behind an id that has failed, `nextCall` in the machine's `send.go` only looks up. The third was refused at the door and left no record, so it stays `STILL_OPEN`. So does any id behind it that the owner does not hold.

**A fix** would settle the ids behind an `AFTER_FAILED`: cancel those that were refused, and send the others strictly after the id before them. It was not tried. It changes all four machines and their transcripts, and must hold for two copies of a file.

**Test.** `test/known/refused-writes-hold-up-an-outbox` shows it in Python, and is expected to fail.

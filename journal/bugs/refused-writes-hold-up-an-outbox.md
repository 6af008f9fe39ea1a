# refused-writes-hold-up-an-outbox

**State.** Fixed. No release has it.

**Found by** [an independent test](../runs/access.md) of narrow tokens.

**How it showed.** An outbox has a backlog of four writes to one shard, and the first and third are out of its token's scope. The second and fourth then wait until the window closes, which takes 15 minutes by default.
A longer backlog can meet that again and again. No answer was wrong.

**Cause.** The first is refused, and cancelled. The second is strict, so it gets `AFTER_FAILED`, and needs a new id. A lane gives none until all its ids have answers.
Behind an id that has failed, a write is sent only if the id before it has the record of a refusal, so that the owner is sure to refuse it too.
The third was cancelled, and so had one. But the machine kept the token's refusal as its answer, and forgot the cancel. So it only looked the fourth up, which stayed `STILL_OPEN`.
That showed only if the owner still held the second at the first's cancel, and no longer held the fourth at the third's.

**Fix.** All four machines note that a refused write's cancel has left a record. From there the rule for a person's cancel holds. A refused write that ends without such a record still has nothing sent behind it.

**Cost.** None. Refused writes are still cancelled one at a time, so each costs its shard up to two round trips.

**Test.** The story `out-of-scope-twice`, and the conformance case `outbox-many-refused`. `TestRefusedWritesMakeNoOtherWaitForTheWindow` has random backlogs, restarts and copies of the file.
The model's owner had never held a waiting write, which is why the random test missed this. In the new test it does so by chance.

# early-clock-expires-young-write

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A cluster had once been recovered by force. A device opened its outbox by a clock that was 30 days behind, had that put right, and queued a write offline. At its next start, seconds later, the write ended as `EXPIRED`, unsent.

**Cause.** All four libraries read the wall clock only at the opening. So the write looked older than the recovery and all outcomes, and [such a one is given up](lost-claim-doubles-a-follow-up.md).

**Fix.** The driver tells the machine of the wall clock before each step. Nobody knows which reading is right, so each write goes by the one that makes it youngest:

- This opening's writes are dated by the clock that was furthest ahead, and are saved anew when it is set forward.
- An earlier opening's are judged by the clock that was furthest behind.
- The JVM can't tell a sleep from a step forward, so neither ages this opening's writes. That also holds for `writeAsync`.

Only to read the clock at each put would still lose the writes from before it was put right, and also those after it was wrongly set back.

**Cost.** One commit of the queued writes' states at each such step. A write may seem younger than it is. An old backup then sends it again, if a recovery has lost its claim and its outcome is gone.

**What is left.** A clock that is put right only after the put's opening has ended. That write is still the twin of an old one.

**Test.** The stories `clock-put-right-after-a-recovery` and `clock-ahead-after-a-recovery`, and the conformance case `outbox-clock-put-right-forgotten`, which can't set Go's clock.

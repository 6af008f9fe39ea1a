# outbox-refuses-a-covered-name

**State.** Fixed.

**Found by** an independent test of the clients, after the first fixes to 1.0.0.

**How it showed.** A Go outbox with a write of `hub-3/pod-a` would not open as `hub-3/pod-b`, though one token covers both. Files with writes of two names opened under neither.

**Cause.** The fix of [renamed-outbox-sends-nothing](renamed-outbox-sends-nothing.md) compared whole names, and refused for any one write. No release had this bug.

**Fix.** `Open` compares what a token covers, and refuses only files of which it could send nothing.

**Cost.** None.

**Test.** `TestAnOutboxOpensIfItsTokenCanSendAnyOfItsWrites` in `client/outbox`, and the conformance case `outbox-restored-elsewhere`, which no longer allows a refusal.

# slow-stream-closed-for-others

**State.** Fixed.

**Found by** an independent test of the fixes for access, before their release.

**How it showed.** Unfinished HTTP requests of eight tokens held four fifths of a node's buffers. A write of 40 KiB over a slow link then had its stream closed at every try, for 25 s, with 5 MiB free. 1.0.0 applies it.

**Cause.** The fix of [unread-answers](unread-answers.md) closed streams until a quarter of all buffers was free. It can't end HTTP requests, so it never got there, and closed every stream with over 4 KiB.

**Fix.** Streams are closed only until they hold three quarters of what they hold and what is free together (`server/buffers.go`).

**Cost.** While requests over HTTP or gRPC hold much, less is kept free. Six hostile tokens can hold three quarters that way, and so keep out the largest requests and answers.

**Test.** `TestNoStreamIsClosedForWhatRequestsHold` in `internal/transport/server`.

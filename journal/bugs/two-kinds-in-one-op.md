# two-kinds-in-one-op

**State.** Fixed.

**Found by** an independent test of the protocols, after 1.0.0.

**How it showed.** A write whose one Op has two members, such as {move: …, add: …}, is INVALID as JSON. Over gRPC and the stream it is APPLIED,
and all members but the last are dropped in silence: money that is never added, or a condition that is never checked.
Node's usual gRPC library sends exactly these bytes for the object that JSON refuses.

**Cause.** The screen refused unknown fields, but let through a second member of a oneof, and decoding keeps the last.

**Fix.** It refuses a second value of any field that is not repeated, a second member of a oneof, and a number that does not fit its 32 bits.

**Cost.** A client can no longer build a request by joining encoded messages that overlap.

**Test.** `TestScreenRefusesWhatDecodingWouldDrop` in `api`.

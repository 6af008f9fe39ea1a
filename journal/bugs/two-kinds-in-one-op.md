# two-kinds-in-one-op

**State.** Open.

**Found by** an independent test of the protocols, after 1.0.0.

**How it showed.** A write whose one Op has two members, such as {move: …, add: …}, is INVALID as JSON. Over gRPC and the stream it is APPLIED,
and all members but the last are dropped in silence: money that is never added, or a condition that is never checked.
Node's usual gRPC library sends exactly these bytes for the object that JSON refuses.

**Cause**, by the lines of 1.0.0. api/screen.go:30-56 refuses unknown fields but lets a second member of a oneof through, and UnmarshalVT then keeps the last (screen.go:82, server/rpc_methods.go:93-95).

**Fix.** None has been tried yet.

**Test.** `test/known/two-kinds-in-one-op`, which is expected to fail.

# go-driver-hides-bugs

**State.** Fixed.

**Found by** an independent check of the conformance suite.

**How it showed.** The Go driver itself refused broken text and numbers out of range, and ended a renewal that hung. So parts of `bad-arguments` and `renewal-hangs` tested the driver. Once it passed all on, both failed.

**Cause.** `ExpireAfter` cut a time of over 136 years to that. A `RenewToken` that ignored its context held up every dial for ever, against rule 5, though its comment asked for that not to be done.

**Fix.** The driver makes operations by the library's own functions, and marks the five arguments that Go's types can't hold. Such a time makes its write invalid, and a renewal is not waited for after its 20 s.

**Cost.** Two calls of a `RenewToken` that hangs may overlap.

**Test.** The conformance cases `bad-arguments` and `renewal-hangs`.

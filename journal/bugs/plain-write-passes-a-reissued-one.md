# plain-write-passes-a-reissued-one

**State.** Fixed.

**Found by** an independent test of the fix for [kinds-of-write-pass-each-other](kinds-of-write-pass-each-other.md), before any release had it.

**How it showed.** In Java, Python and TypeScript one thread made three asynchronous writes to a key: an invalid one, a sound one and another invalid one. Its next plain write applied before the sound one, in up to 10 of 30 rounds.

**Cause.** A plain call waited only for its shard's last asynchronous write, on the guess that they end in order. An invalid one ends while an earlier one is still being given a new id.

**Fix.** It waits for all earlier ones of its shard.

**Cost.** None that was measured.

**Test.** The conformance case `shard-order-reissued-then-plain`. At first TypeScript passed it without the fix. It now forces the new id, and holds that back until the last invalid write has ended.

# one-token-stops-changes

**State.** Open. No answer is wrong.

**Found by** an independent test of tokens' limits.

**How it showed.** A narrow token asked for pages of changes on one gRPC connection to each node, and read none. Every other consumer got only `OVERLOADED`.

**Cause.** All consumers borrow from one count, with no share for a name, and a page stays on loan until it is read.

**Not tried yet.** The same rule as for [batch-reads-stop-writes](batch-reads-stop-writes.md).

**Test.** `test/known/one-token-stops-changes` is expected to fail.

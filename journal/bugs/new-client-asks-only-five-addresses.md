# new-client-asks-only-five-addresses

**State.** Fixed. No release had it.

**Found by** [an independent test](../runs/strangers-and-recoveries.md) of the fix for [new-client-meets-a-stranger](new-client-meets-a-stranger.md).

**How it showed.** Python clients without TLS had twelve addresses, of which one led to their healthy cluster. Thirteen of twenty had not connected after 25 s, and never would have. With the library of 1.3.0, all connected.
Java and TypeScript had the same rule.

**Cause.** A new client compares five of its addresses before it trusts a cluster. It chose those five once, and asked them again for as long as none answered.

**Fix.** Each round of questions asks the next five addresses. The Go library already drew them afresh for each dial.

**Cost.** None for a client with up to five addresses. A longer list is still compared only five at a time, so a stranger wins if it is the only cluster that answers among those five.

**Test.** The case `first-addresses-are-down` of `clients/conformance`.

# login-page-ends-the-canvass

**State.** Fixed.

**Found by** an independent test of the libraries.

**How it showed.** New clients without TLS had three addresses, of which one led to another cluster. Their network answered with a login page for two seconds. A third of their confirmed writes then went to the other cluster. Java, Python and TypeScript had it.

**Cause.** Any status under 500 without a cluster's name passed for a gateway that hides the name, and ended [the comparing of clusters](new-client-meets-a-stranger.md) for good.

**Fix.** An answer without a name counts only if it is a node's, and all else is silence. It also clears only its own address. Until the client knows a name, it compares again before it uses any other address.

**Cost.** Behind gateways that hide the name, a move to an address that has not answered before costs one round of questions.

**Test.** The cases `stranger-after-a-login-page` and `stranger-beside-a-nameless-gateway`.

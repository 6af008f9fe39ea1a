# late-node-refuses-a-lone-client

**State.** Fixed. No release has it.

**Found by** reading the fix of [slow-link](slow-link.md), which caused it.

**How it showed.** All that one node sent arrived 400 ms late. A client that knew only its address got `NO_OWNER` for every try, for as long as that lasted.

**Cause.** A node whose links were over 0.3 s late refused all that it would forward, so that its clients would leave.

**Fix.** One refusal moves a client that has a choice. So after the first 4 s the node refuses for only one second in four (`liveness/remote.go`). It is not ready throughout, which keeps a load balancer away.
The lone client's writes now take 1.2 to 3.1 s.

**Cost.** A client that comes to such a node later may be served slowly for 3 s before it is sent away.

**Test.** `TestVeryLateNodeStillServesAClientThatKnowsNoOther` in `internal/engine/liveness`.

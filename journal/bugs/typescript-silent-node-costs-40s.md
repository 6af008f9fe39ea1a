# typescript-silent-node-costs-40s

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** "A node that falls silent costs up to 10 s." A TypeScript client has one address, that of a TCP load balancer, and has made four reads at once, so it
keeps four connections. The node behind them is paused, and the balancer sends new connections to a sound one. The library leaves a
silent node without dropping its kept connections, so it tries each for 10 s: the write takes 40 s, or ends as UNKNOWN with the default 30.

**Cause**, by the lines of 1.0.0. clients/typescript/src/transport.ts:47 keeps four free sockets, and :82 leaves a node without dropping them (Python does: transport.py:117). The same fix as client-stays-on-cut-off-node.

**Fix.** That of [client-stays-on-cut-off-node](client-stays-on-cut-off-node.md).

**Cost.** None.

**Test.** `leaves-its-connections` in `clients/conformance`.

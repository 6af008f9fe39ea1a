# client-stays-on-cut-off-node

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A client has one address: that of a TCP load balancer (as the chart's Service is), which gives each NEW connection to a node that is ready.
The node behind the client's connection is cut off from its peers. The other two serve at once, and the balancer turns to them.
The node answers NO_OWNER, "try another node". Python drops its connections then. Java and TypeScript go to the next address,
which is the same, and send on the same kept connection: no write gets through for as long as that node is cut off.
It runs in a network namespace of its own, and needs nft and ss.

**Cause**, by the lines of 1.0.0. "try elsewhere" only moves an index, and the kept connection is used again: clients/typescript/src/transport.ts:82; clients/java/.../Transport.java:86 (the platform's keep-alive cache). Python closes its connections (transport.py:113-118).
The node does not send "Connection: close" with NO_OWNER either (internal/transport/server/http.go, writeResponse).

**Fix.** Leaving a node drops the connections to it, also those that are in use, once they end. Java's platform client can't do that, so the library speaks HTTP/1.1 itself.

**Cost.** A handshake for each node that is left. Java has 200 lines more to trust.

**Test.** `leaves-its-connections` in `clients/conformance`.

# nameless-gateways-lose-the-canvass

**State.** Fixed.

**Found by** an independent test of the libraries.

**How it showed.** New clients without TLS had three addresses. Two were gateways to their own cluster, which dropped `Waybill-Cluster` from answers. The third had been given to another cluster.
All three answered, and 10 of 10 confirmed writes landed in the other cluster.

**Cause.** All four libraries took an answer without a name for silence, whenever another answer had one.

**Fix.** Such addresses are asked again, with that name in the request. A node of another cluster refuses it, which is a dispute. A node that answers counts for the name.
To take any answer without a name for a dispute would have stopped every client that has both kinds of address to its own cluster.

**Cost.** A new client with both kinds of address needs a second round before its first write.

**Limit.** A gateway that drops the header from requests too still seems to agree with any cluster. The manual says to pass it on.

**Tests.** The case `stranger-against-nameless-gateways` in `clients/conformance`, and `TestANewClientAsksNamelessGatewaysAboutAStranger` in `client`.

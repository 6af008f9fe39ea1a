# go-pages-pass-the-gateway-by

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** Behind a gateway, with the nodes' own addresses closed, `waybill list` and `waybill changes` took 5 s for each node, or failed.

**Cause.** Go's pages began at any address in the map, and went on in turn.

**Fix.** They begin where the client's stream is, and return there at every other try.

**Cost.** Consumers that name one node all ask that one.

**Test.** `TestAConsumerKeepsToItsGateway`.

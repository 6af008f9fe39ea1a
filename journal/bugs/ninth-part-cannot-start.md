# ninth-part-cannot-start

**State.** Fixed.

**Found by** an independent test of the fixes of changes and backups.

**How it showed.** Of twelve `changes --follow --part i/12` with one token and one address, the last four ended with "no node answers".

**Cause.** Since [pages start where the stream is](go-pages-pass-the-gateway-by.md), each consumer held two of the name's 16 connections to that node.

**Fix.** Beside its first request, a follower probes one other address, picked at random. If a node is ready there, the pages go there, and the connection that they leave is closed. (Left to idle for its 5 s, that still kept one of the twelve out.) Behind a gateway the probe fails, and holds up nothing.

**Cost.** One probe. It is not repeated, so that a node which is ready but gives no pages is not tried again and again. So after trouble, or behind a gateway, a consumer may still hold two connections to one node.

**Test.** `TestAFollowerTakesItsPagesAwayFromItsStream`, and `TestAConsumerKeepsToItsGateway` as before.

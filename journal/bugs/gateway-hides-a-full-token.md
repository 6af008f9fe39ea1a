# gateway-hides-a-full-token

**State.** Fixed. 1.3.0 has it, and the fix needs both a new node and a new library.

**Found by** an independent test of the clients behind nginx and HAProxy.

**How it showed.** A client that followed 80 quiet feeds starved its own writes on an idle cluster. They waited 7 to 24 s, or ended as `OVERLOADED`.
After a burst through the gateway, the nodes also refused that token's requests if they came by any other way.

**Cause.** A library bounds its feeds once a node has refused it a connection. The only sign of that was `Connection: close`, which no gateway passes on.
And a gateway's idle connections went on counting for the last token that had used them, for up to two minutes.

**Fix.** The refusal has the header `Waybill-Crowded`, which Python, TypeScript and Java read. They still heed `Connection: close`, for nodes of 1.3.0. The Go library's feeds share one stream.
The header alone still left one write waiting for 7.7 s, because the feeds that were out already kept every connection for their 10 s. So a library breaks those off at the first refusal, and asks for them again under the bound.
A node that refuses a token a connection also closes that token's HTTP/1.1 connections that have been idle for 4 s (`server/idle.go`), so the next attempt finds room.

**Cost.** A program that has more clients than its token allows may find an idle connection closed, and dials again.

**Test.** The case `feeds-behind-a-gateway` of the conformance suite, and `TestIdleConnectionsOfAGatewayMakeRoom` in `internal/transport/server`.

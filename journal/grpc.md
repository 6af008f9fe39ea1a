# gRPC on the client port

Many languages have gRPC and no Waybill library, so nodes serve gRPC on their HTTP port. The question was whether a write's outcome should be a gRPC status, as is the custom, or a field of the answer.
We chose the field, because every status is widely read as "it did not run", which may be false of a retry. No figure decided it. The rest of the page is about the bounds that HTTP/2 would have broken.

## The problem

gRPC had to share a port, tokens and limits with a server that was built on two facts of HTTP/1.1: a
connection has one request at a time, and it can be upgraded to the stream.

## Outcomes are not statuses

No status fits. `UNAVAILABLE` is widely read as "it did not run", and `UNAUTHENTICATED` or
`INVALID_ARGUMENT` as "it never will", while an earlier copy may have applied. So the three methods that
speak of a write always end with `OK` and an `Answer`, and one rule covers every status: unknown.

Connect's generated unary handlers could not keep that rule. They decode before our code runs, so a bad
or large message becomes a status, and an overloaded node pays for decoding what it will refuse. On the
wire a unary call is a client's stream of one message, so the methods are served as that, and read their
own request. That gives up Connect's own protocol, which the JSON API makes needless, and leaves the
`api` package, and so the Go library, without any dependency on Connect.

## What HTTP/2 would have broken

These came from reading the server, before any test.

- A connection's pass held its one token, without a lock. Two calls at once with different tokens would
  each have been judged by whichever came last. Each call now takes a copy.
- A client's HTTP work was bounded only by its 16 connections. With 256 calls on each, it now counts against
  the same account as the client's streams.
- A client that does not read could have held 256 pages of history, 128 MiB, on one connection. It gets 4 MiB.
- A stranger could have had 256 signatures checked for one handshake. After one refusal, no more are checked.

TLS prefers HTTP/1.1, against custom. Whatever worked before offers that, and so is unchanged, and a
gRPC library offers only HTTP/2. The other order would have needed the same bounds for the console, the
metrics and the admin pages, and would have cut the stream off from any client that offers both.

At first a stranger could send HTTP/2 pings without limit, as `net/http` answers them before any handler
runs. The lobby now reads only 48 KiB from a connection that has shown no good token, or about 2,900 pings.
It cannot be much less, since headers may be 16 KiB and TLS opens whole records. Still open: the pings of a
client that has shown a token.

## The cost to the stream

A stream leaves `net/http` at its upgrade, so its frames meet no new code. In three alternating runs on a
busy machine, at 20,000 writes a second over TLS, a write took 20.0 to 24.0 µs of CPU before, and 19.8 to
22.9 after. A connection took about 50 bytes more. gRPC's own cost a write has not been measured.

    GOMAXPROCS=2 go test ./internal/transport/server -run NONE -bench 'Stream/20000/^tls$' -benchtime 1x

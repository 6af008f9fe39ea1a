# clients-stay-on-retired-cluster

**State.** Fixed.

**Found by** an independent test of the clients, by reading.

**How it showed.** A cluster was retired and restored into another, and the clients' one address was switched to that. All four libraries kept their connections to the old nodes, and sent nothing for as long as those ran.

**Cause.** A retired cluster answered `RESTORING`, which means "resend to the same node". So no address was dialled again.

**Fix.** A retired node sends clients away (`server/retired.go`). It answers `NOT_SERVING`, and closes a connection of gRPC after a call. It ends each stream once its open requests are answered, and opens none,
so to the Go library it is as if it had stopped. `NOT_SERVING` alone would not do there: that library dials no address to which it has a connection.

**Cost.** Until it is sent on, each waiting client costs the retired nodes a handshake about every second. A new write in Go, or from the command line, ends as not sent, where it ended as unknown.

**Test.** `TestARetiredNode...` in `internal/transport/server`.

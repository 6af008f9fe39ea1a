# strangers-flood-the-catalogs-ports

**State.** Fixed.

**Found by** reading. It was listed among the known issues of 1.4.0.

**How it showed.** Anyone who could reach the catalog's two ports could hold any number of connections there, and start any number of handshakes, with no certificate. The member has one thread, and takes its memory from the node's machine.

**Cause.** etcd opened those ports itself, and its listeners have no limit for connections that have not shown who they are.

**Fix.** With TLS the member's process opens both ports itself, behind the limiter that the other two ports have, and serves etcd's own handlers on them (`member/ports.go`).
Each port holds 512 strangers and starts 200 handshakes a second, and addresses take turns. The check of revoked certificates moved there too, so the file that etcd needed for it is gone.

A proxy in front of etcd was the other way. It would have needed a second, unguarded socket, and a copy of every byte.

**Cost.** With TLS the member's client port no longer serves etcd's own pages of health and metrics, which nothing here used. Without TLS nothing changes, as there are no handshakes and no strangers.

**Test.** `TestStrangersCannotFillTheCatalogsPorts` and `TestTheCatalogsPortHoldsAnyNumberOfNodes` in `test`. The tests of certificates there knock on both ports.

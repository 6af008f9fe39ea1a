# page-outgrows-grpc

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** With `maxBytes` of 3 MiB, a page of changes had 4.4 MB. A gRPC consumer failed at that cursor on every node.

**Cause.** A reply took a whole entry while it had a byte of room. An entry of 128 KiB with many adds to a long field is 1.3 MB as changes.

**Fix.** An entry that passes the room by over 256 KiB is taken back, unless it is the reply's first. It is then encoded twice.

**Test.** `TestALargeEntryWaitsForAPageOfItsOwn`.

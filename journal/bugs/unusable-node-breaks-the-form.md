# unusable-node-breaks-the-form

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [unreadable-data-folder](unreadable-data-folder.md), which caused it, and by a recorded run with full disks.

**How it showed.** A node that can't use its directory gave requests a 503 with plain text. The API has the outcome `UNKNOWN`, and `Retry-After`. A client of gRPC could not connect at all.

**Cause.** `refuseAll` in `node/unusable.go` gave one text to all.

**Fix.** Each protocol gets the form that a node which does not serve has for it (`server/refuse.go`). All under `/v1/`, the stream's upgrade too, gets `UNKNOWN` with `NOT_SERVING`.
So do gRPC's writes, cancels and look-ups, and its other methods get `UNAVAILABLE`. `/readyz` and `/livez` keep their plain text.

**Cost.** None. The answers have no `now`, as the node knows no cluster time.

**Test.** `TestNodeSaysWhyItWaitsForItsDiskAndThenFreesItsPorts` in `internal/node`.

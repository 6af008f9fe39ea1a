# new-clients-keep-to-a-retired-cluster

**State.** Fixed.

**Found by** an independent test of the clients. The fix of [clients-stay-on-retired-cluster](clients-stay-on-retired-cluster.md) had left it.

**How it showed.** A cluster was retired and restored into another. New clients in Java, Python and TypeScript had one address of each. Those that asked the retired one first never used the other.

**Cause.** A retired node named its cluster in each answer, and a client takes the first that it hears of for its own. It changes only if most of its addresses name another.

**Fix.** A retired node refuses every client's request over HTTP at once, `/v1/time` too, and names neither its cluster nor its time (`server/http.go`). To a library it is as if it had stopped.
Nor does it name its cluster while it starts or stops (`node/backend.go`).

**Cost.** Those refusals are not counted in the node's metrics. A client that knew the old cluster still changes only when over half of its addresses name the new one, as after a stop.

**Test.** `TestARetiredNodeNamesNoClusterAndNoTime` in `internal/transport/server`, and `TestARetiredNodeNamesNoClusterWhileItStopsOrStarts` in `test`.

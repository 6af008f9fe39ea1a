# verbs-mislead-on-a-retired-cluster

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** On a retired cluster `waybill refused list` said nothing for a minute. `get` and `add` said that no node answers, and advised `waybill dev`.

**Cause.** The shards' refusal became a 503, which operators' verbs wait out. The clients' verbs had one advice for all that they did not know.

**Fix.** A retired node refuses requests about refused follow-ups with 409 (`admin/refused.go`). All these verbs say that the cluster is retired, and point to the one that took its place.

**Cost.** None.

**Test.** `TestVerbsSayThatTheClusterIsRetired` in `test`.

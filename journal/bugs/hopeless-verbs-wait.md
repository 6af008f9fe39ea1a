# hopeless-verbs-wait

**State.** Fixed.

**Found by** a search for requests that can never succeed but are retried.

**How it showed.** `waybill import` tried a retired cluster for two minutes, in silence. `waybill node may-stop --wait` waited on one for ever. While a node was down, that command also waited for a clearance of most of the nodes, which it would then refuse.

**Cause.** A retired shard answers as one that is briefly away. `may-stop` looked at the cluster's health before it looked at the request.

**Fix.** Both commands refuse a retired cluster at once. `may-stop` refuses more than half of the nodes, also while the cluster has a problem.

**Test.** `TestAnImportIntoARetiredClusterIsRefused`, and `TestNoOneWaitsForAClearanceThatCannotCome` in `internal/control/admin`.

# timeless-node-hides-old-backup

**State.** Fixed.

**Found by** an independent test of the operator's tools. It is in 1.0.0 too.

**How it showed.** One node starts, reaches no peer, and is scraped. It gives the last backup's age as 0, and the alert takes the least of all nodes. So nobody is paged for a cluster that takes writes and has never been backed up.

**Cause.** The node's time is 0 until it has cluster time (`node/metrics.go`).

**Fix.** It leaves that series out until then. The example alerts had a like gap, as none of them paged when all nodes were down. One now does.

**Cost.** That alert also pages if all nodes search their stores for over 3 minutes after an outage.

**Test.** `TestNodeWithoutTheTimeGivesNoAgeOfTheBackup` in `test`. No test in the project evaluates the alerts.

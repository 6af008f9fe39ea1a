# export-gives-up-at-second-failover

**State.** Fixed.

**Found by** an independent test of the operator's tools, after 1.0.0.

**How it showed.** A shard's export took some minutes. Its owner was restarted twice, over two minutes apart, and the second ended the export at once.

**Cause.** The two minutes of patience ran from the first failure, also while a later try was at work. Backups, restores and recoveries shared that.

**Fix.** A try that fails counts for at most 10 s of the two minutes. A round of a restore that has loaded any shard does not count.

**Cost.** A verb whose nodes are frozen gives up after about six minutes, and not two.

**Test.** `TestTimeAtWorkIsNoOutage` in `control/backup`.

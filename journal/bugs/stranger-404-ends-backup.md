# stranger-404-ends-backup

**State.** Fixed.

**Found by** an independent test of the fixes of changes and backups.

**How it showed.** One 404 or 429 from a web server at one node's address ended `backup --follow`, while the other nodes served.

**Cause.** Every status below 500 was taken as the cluster's last word.

**Fix.** An answer that is not in a node's form is never final, and its status is not taken for the cluster's. A gateway's JSON with an `error` or `reason` field still passes for a node's.

**Cost.** If all addresses give such answers, a verb that is under way tries for as long as in an outage.

**Test.** `TestOneAddressThatLeadsElsewhereEndsNothing`.

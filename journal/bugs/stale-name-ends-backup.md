# stale-name-ends-backup

**State.** Fixed.

**Found by** an independent test of names.

**How it showed.** Two nodes came back at new addresses, one at the other's old one. `backup --follow` still had the stale name, met the wrong certificate, and exited.

**Cause.** The verb took one address's word for the cluster's. Besides a wrong certificate, a gateway's 502 and an address that led to another cluster ended it too.

**Fix.** Only a refusal below status 500 is final, or all addresses leading to another cluster. A node of another cluster refuses a transfer with 503. A wrong certificate still fails the verb's first request at once. The cost is that a single backup or a restore tries on for as long as in an outage, before it fails for such a cause.

**Test.** `strangers_test.go` in `internal/control/backup`.

# upgrade-wait-ignores-a-new-certificate

**State.** Fixed.

**Found by** an independent test of the upgrade.

**How it showed.** A node with a revoked certificate waited for an upgrade, and the others waited for it. A new certificate did not help until it was restarted.

**Cause.** Only a running node followed its files. One that stands by, for an upgrade or for its disk, did not.

**Fix.** It follows them while it stands by. That costs nothing.

**Test.** `TestANodeThatStandsByTakesUpANewCertificate` in `internal/node`.

# verify-omits-the-settings

**State.** Fixed.

**Found by** an independent test of the manual.

**How it showed.** A restore needs a cluster with the old `--shards`, and a `--window` and `--keep-outcomes` that are no shorter. Only a refused restore told those, after which the operator had to found the cluster again.

**Cause.** `waybill backup verify` read the settings and did not print them.

**Fix.** Under each sound backup, the command prints the three flags as of the latest cut.

**Test.** `TestVerifyNamesTheFlagsThatARestoreNeeds`.

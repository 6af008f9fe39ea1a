# restore-ignores-a-successors-revocations

**State.** Fixed.

**Found by** an independent test of the fixes for access, by reading.

**How it showed.** Cluster A was restored into B, which revoked a token and was backed up to the same place. `restore --cluster A` then gave a cluster that took the token.

**Cause.** A restore read only its own cluster's manifests.

**Fix.** A manifest names the cluster that its own was restored from, and a restore follows those names (`backup/successors.go`).
To take every list at the place would let a test cluster with the same keys revoke the real one's names for good.

**Cost.** A restore reads the last manifest of every series at the place. It misses a successor whose backups have another `--key-file`.

**Test.** `TestARestoreCarriesOverWhatItsClustersSuccessorsHaveRevoked` in `backup`.

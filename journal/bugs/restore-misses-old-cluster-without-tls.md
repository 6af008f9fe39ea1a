# restore-misses-old-cluster-without-tls

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A backup of a running cluster without TLS was restored into one with TLS, or the other way round. The restore opened with no warning, and one id got `NOT_APPLIED` from the new cluster and `APPLIED` from the old.

**Cause.** [The look for the old cluster](old-cluster-serves-after-restore.md) knew three kinds of refusal, and took all others for silence, also the wrong scheme and a 503.

**Fix.** Any answer in HTTP or TLS now fails the restore, unless it shows another cluster, a retired one, or by a 404 no node at all.

**Cost.** Such an old cluster must be stopped or [retired](beside-old-drops-the-fence.md). A node at an old address that has yet to find a cluster, or a proxy there, must be stopped, or `--beside-old` given.

**Test.** `TestOnlySilenceOrAStrangerShowsThatAnOldNodeIsGone` in `internal/control/backup`.

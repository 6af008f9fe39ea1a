# restore-leaves-no-word

**State.** Fixed. No release had the feature.

**Found by** an independent test of the operator's tools.

**How it showed.** A real restore left [no word for the old cluster's backup](old-cluster-serves-after-restore.md), and did not say so. The old machines came back and served, and one id had two outcomes.

**Cause.** There were three. Any single backup after the last continuous cut counted as a sign of life. Word was left only for the cluster that was backed up, and not for one that had been restored from it.
And the last gap between two cuts was taken for the backup's interval, although a cluster often stalls before it is lost.

**Fix.** Word is left for each of those clusters whose continuous backup has made no cut during the restore, and has missed three by the median of its latest gaps. The restore waits up to a minute for that, and otherwise says that it left none.

**Cost.** A trial restore without `--rehearsal` can now also have the live cluster retired if that cluster's continuous backup is off, and it has taken single ones since. It must still reach no live node.

**Test.** `TestARestoreLeavesWordForEachClusterThatItReplaces` in `test`, and those of `backup/succession_test.go`, which had demanded the first of the three.

# chart-takes-what-cannot-work

**State.** Fixed.

**Found by** an independent reading of the chart, and a search for settings that are silently ignored.

**How it showed.** With a long name for the release, Helm would install the chart and Kubernetes would create no pod. We did not try that on Kubernetes. The chart also ignored a misspelt or unknown value, such as `shard=16`, although the number of shards can never be changed.

**Cause.** Kubernetes adds 11 characters to a StatefulSet's name in a label of each pod, and a label may have 63. The chart's schema allowed any further value.

**Fix.** The chart fails if RELEASE-ZONE has over 52 characters. Its schema lists every value, and refuses others.

**Test.** `TestChartRefusesANameThatWouldGetNoPod` and `TestChartRefusesAValueThatItWouldIgnore` in `deploy/release`.

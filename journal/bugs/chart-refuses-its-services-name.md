# chart-refuses-its-services-name

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** With `insecure: true`, the flags that the chart gives made a node refuse HTTP for `waybill.default.svc.cluster.local`.

**Cause.** Without TLS a node answers only to its own name, and to those of `--host-names`.

**Fix.** The chart gives the service's names that end in `.svc` or the cluster's domain. It leaves `RELEASE.NAMESPACE` out, which in a namespace such as `dev` is a public name.

**Cost.** None.

**Test.** `TestChartWithoutTLSAnswersToTheNamesOfItsService` in `deploy/release`.

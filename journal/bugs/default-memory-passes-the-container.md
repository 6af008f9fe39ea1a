# default-memory-passes-the-container

**State.** Fixed.

**Found by** an independent reading of the code.

**How it showed.** The default `--memory` was 2 GiB in a container of any size. A busy node takes two fifths of its budget within seconds, and more later, so the kernel would kill it in a small container. We did not provoke that.

**Cause.** A node read no cgroup.

**Fix.** The default is at most half of the lowest limit of the node's cgroup and those above it, and at least 256 MiB. A node obeys a `--memory` that is over the limit, and logs a warning: a refusal could stop an upgrade.

**Test.** `TestTheDefaultBudgetFitsTheContainer` in `cmd/waybill`, on imitated files of both versions of cgroups.

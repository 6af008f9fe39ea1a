# follow-misses-a-tie-between-cuts

**State.** Fixed, in format 4. 1.0.0 has it.

**Found by** an independent test of the fix of [restore-forgets-a-tie](restore-forgets-a-tie.md).

**How it showed.** With `--follow --interval 65s`, an outage and a start on a slow clock fell between two cuts. A restore of the second erased a record after 25 s of its 60.

**Cause.** A manifest told how the clocks stood at the last look at the cluster, and that came after a cut or a failure.

**Fix.** Each cut asks anew, after its log is read, and is not made if no node answers. The two other looks are gone.

**Cost.** A survey of the nodes for each cut, where it was one in 30 s. A silent node delays each cut by 1 s.

**Test.** `TestAManifestHasTheClocksAsTheyStandAtItsCut` in `internal/control/backup`.

# restore-misses-a-running-successor

**State.** Fixed.

**Found by** an independent test of the operators' tools.

**How it showed.** Cluster A was restored as B, which served. A was then restored once more, as C, without a word about B. C answered `NOT_APPLIED` to an id that B had applied.

**Cause.** The restore counted B among the clusters that it replaces, but looked only for A, and only at the addresses of A.

**Fix.** It looks at the addresses of all of them that it knows, and refuses if any of them runs and is not retired.

**Test.** `TestARestoreLooksForAClusterThatWasRestoredFromTheSameOne` in `test`.

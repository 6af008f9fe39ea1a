# query-of-a-post-is-dropped

**State.** Fixed.

**Found by** reading the code.

**How it showed.** `POST /v1/changes?prefix=a` gave every key's changes, and `POST /v1/records?last=1` no events.

**Cause.** Only the body was read.

**Fix.** A query that names a field of the body is `MALFORMED`, but for the `max_stale` of `/v1/records`. Other names are still passed over, as a gateway may add its own.

**Cost.** None.

**Test.** `TestEveryKindOfChangeComesOnceByEveryWay`.

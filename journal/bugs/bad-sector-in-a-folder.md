# bad-sector-in-a-folder

**State.** Open. Nothing is lost.

**Found by** an independent test that made 280 single sectors unreadable, one at a time.

**How it showed.** With the listing of `data/long-log` or `data/catalog` unreadable, the node failed and restarted for good. With `data/catalog/etcd` it stayed unready. With `data/long-log/copies` it set all its data aside, though damage in the long log is to cost only log.

**Cause.** The long log and the catalog start afresh by deleting their folders, which needs the listing. That error is not judged as a bad sector.

**Not tried yet.** Rename such a folder out of the way, and make a new one. [unreadable-data-folder](unreadable-data-folder.md) is of the same kind.

**Test.** `test/known/bad-sector-in-a-folder` is expected to fail.

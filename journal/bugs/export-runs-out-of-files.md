# export-runs-out-of-files

**State.** Fixed.

**Found by** an independent test of the fixes of access.

**How it showed.** `export --from` of 20,000 small records in 2,000 shards failed with "too many open files" under `ulimit -n` 1024 or 4096.

**Cause.** A regression of [killed-export-leaves-plain-text](killed-export-leaves-plain-text.md). A scratch file without a name keeps its descriptor until its store ends, and a store ended only after 256 MB of images. A small shard takes about four files.

**Fix.** A store also ends once it has 64 files (`backup/export_cut.go`).

**Cost.** More stores are opened for small shards. Eight stores hold up to 512 descriptors, and one more for each table of the shards that they are reading.

**Test.** `TestAnExportNeedsFewerFilesThanItHasShards` in `test`.

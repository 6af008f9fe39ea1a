# A store that has grown old

[The store](store.md) merged whole segments. At 82 million keys, one expired key began a rewrite of all 5.7 GB of heads, on one goroutine.
Events stayed where their checkpoints had put them, which would make 35,000 files a terabyte, and each start read all of them.

It now keeps segments in cells and levels, and no merge takes more than a cell. `internal/storage/store/doc.go` has the design.

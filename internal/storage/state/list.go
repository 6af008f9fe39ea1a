package state

// A Collector takes the heads of several shards, and decides how far they are read.
type Collector interface {
	// Begin is called once for each shard, before the shard is read.
	Begin()
	// Through returns the last key that is wanted. It may fall with each Take, and never rises.
	Through() string
	// Take gets each shard's heads in order, mixed with other shards'. That of an erased record
	// may come too, and is empty. The bytes are good until it returns.
	Take(shard uint32, key, head []byte)
}

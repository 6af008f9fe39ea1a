package state

import "bytes"

// CompareKeys is the order in which every store scans a shard's records.
func CompareKeys(a, b []byte) int { return bytes.Compare(a, b) }

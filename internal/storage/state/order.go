package state

import (
	"bytes"
	"cmp"
)

// CompareKeys is the order in which every store scans a shard's records: shorter keys come first.
func CompareKeys(a, b []byte) int { return cmp.Or(len(a)-len(b), bytes.Compare(a, b)) }

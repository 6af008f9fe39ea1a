package state

import "bytes"

// CompareKeys is the order in which every store scans a shard's records.
func CompareKeys(a, b []byte) int { return bytes.Compare(a, b) }

// JustBefore returns a key below prefix, with no client's key between the two: no text has the byte 0xff.
func JustBefore(prefix string) string {
	last := len(prefix) - 1
	if last < 0 || prefix[last] == 0 {
		return prefix[:max(last, 0)]
	}
	return prefix[:last] + string([]byte{prefix[last] - 1, 0xff})
}

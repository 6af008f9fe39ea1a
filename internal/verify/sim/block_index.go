package sim

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

const (
	indexedBlock = 32
	// indexFrom is the length up to which a plain search is as quick.
	indexFrom = 16 << 10
	// maxSlots hold the blocks of a busy node's last second.
	maxSlots = 1 << 23
)

// blockIndex finds a recent piece of a text that only grows, whatever its format.
// Any piece that is long enough holds one of the text's aligned blocks.
type blockIndex struct {
	// slots has the number of the latest block with each hash.
	slots  []uint32
	blocks int
}

// finds never errs if it returns true.
func (x *blockIndex) finds(text, piece []byte) bool {
	if len(text) < indexFrom || len(piece) < 2*indexedBlock {
		return bytes.Contains(text[max(0, len(text)-indexFrom):], piece)
	}
	if blocks := len(text) / indexedBlock; blocks > len(x.slots)/2 && len(x.slots) < maxSlots {
		*x = blockIndex{slots: make([]uint32, min(8*blocks, maxSlots))}
	}
	for ; (x.blocks+1)*indexedBlock <= len(text); x.blocks++ {
		*x.slot(text[x.blocks*indexedBlock:]) = uint32(x.blocks)
	}
	for offset := 0; offset+indexedBlock <= len(piece) && offset < 3*indexedBlock; offset++ {
		if at := int(*x.slot(piece[offset:]))*indexedBlock - offset; at >= 0 && bytes.HasPrefix(text[at:], piece) {
			return true
		}
	}
	return false
}

func (x *blockIndex) slot(block []byte) *uint32 {
	return &x.slots[xxhash.Sum64(block[:indexedBlock])%uint64(len(x.slots))]
}

package table

import "sync"

const bucketBits = 4

// A hashBlock is a piece of a bucket. One long list would be copied as it grew, and then be kept at its largest.
type hashBlock [1 << 10]uint64

var spareHashBlocks = sync.Pool{New: func() any { return new(hashBlock) }}

// hashes are those that a table's filter is to admit. They lie in buckets by the same bits that choose a filter's slice.
type hashes struct {
	count   int
	last    uint64
	buckets [1 << bucketBits][][]uint64
}

// add leaves out a repeat of the last hash.
func (h *hashes) add(hash uint64) {
	if h.count > 0 && hash == h.last {
		return
	}
	h.count, h.last = h.count+1, hash
	bucket := &h.buckets[sliceOf(hash, len(h.buckets))]
	if n := len(*bucket); n == 0 || len((*bucket)[n-1]) == len(hashBlock{}) {
		*bucket = append(*bucket, spareHashBlocks.Get().(*hashBlock)[:0])
	}
	block := &(*bucket)[len(*bucket)-1]
	*block = append(*block, hash)
}

// appendSlice appends the hashes of one of a filter's slices.
func (h *hashes) appendSlice(list []uint64, slice, slices int) []uint64 {
	first, last := slice<<bucketBits/slices, ((slice+1)<<bucketBits-1)/slices
	for _, bucket := range h.buckets[first : last+1] {
		for _, block := range bucket {
			// Each hash is written, and only those of the slice are kept. A branch would often be guessed wrong.
			end := len(list)
			list = append(list, block...)
			for _, hash := range block {
				if list[end] = hash; sliceOf(hash, slices) == slice {
					end++
				}
			}
			list = list[:end]
		}
	}
	return list
}

func (h *hashes) free() {
	for _, bucket := range h.buckets {
		for _, block := range bucket {
			spareHashBlocks.Put((*hashBlock)(block[:cap(block)]))
		}
	}
	*h = hashes{}
}

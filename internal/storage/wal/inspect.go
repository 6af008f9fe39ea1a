package wal

import "iter"

// BatchesIn finds the whole batches in any part of a segment's content, whatever their salt. It yields each one's header,
// which tells it from all others, and its records. It is for checkers that watch what is written to a disk.
func BatchesIn(content []byte) iter.Seq2[string, [][]byte] {
	return func(yield func(string, [][]byte) bool) {
		for at := 0; at+batchHeaderSize < len(content); at++ {
			rest := content[at+batchHeaderSize:]
			// A look at the length spares most of the checksums.
			if length := order.Uint64(content[at+16:]); length == 0 || length > uint64(len(rest)) {
				continue
			}
			header, ok := decodeBatchHeader(content[at:], order.Uint64(content[at:]))
			if !ok || !header.matches(rest[:header.bodyLength]) {
				continue
			}
			var records [][]byte
			for body := rest[:header.bodyLength]; len(body) > 0; {
				payload, size := firstRecord(body)
				records, body = append(records, payload), body[max(size, 1):]
			}
			if !yield(string(content[at:at+batchHeaderSize]), records) {
				return
			}
			at += batchHeaderSize + int(header.bodyLength) - 1
		}
	}
}

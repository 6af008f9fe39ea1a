package sim

import (
	"slices"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// logDecoder lets the checkers find entries that a log of format 9 stores in the compact coding.
// It goes only by the bytes that are written to the disk.
type logDecoder struct {
	dictionaries raftlog.Dictionaries
	// last has the headers of the latest write's batches. The next write may repeat some, to fill its first sector.
	last []string
}

// decode takes what one write has put into a segment, and returns the plain form of its new compact records.
func (d *logDecoder) decode(content []byte) (plain []byte) {
	var headers []string
	for header, records := range wal.BatchesIn(content) {
		if headers = append(headers, header); !slices.Contains(d.last, header) {
			for _, record := range records {
				plain = append(plain, d.dictionaries.Decode(record)...)
			}
		}
	}
	if len(headers) > 0 {
		d.last = headers
	}
	return plain
}

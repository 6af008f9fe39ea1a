package compact_test

import (
	"bytes"
	"flag"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/model/entry"
)

var entriesPath = flag.String("entries", "testdata/entries", "a file of entries, each after its length")

// BenchmarkCoding takes the entries for one file's, and reports bytes and time for each write of a client.
// S2 is what format 8 uses while the disk is short, on blocks of the shared log's size.
func BenchmarkCoding(b *testing.B) {
	entries, writes := readEntries(b, *entriesPath), 0.0
	for _, e := range entries {
		var w entry.Write
		for r := entry.Read(e[1:]); r.Next(&w); {
			if w.Completes() && !w.IsNote() {
				writes++
			}
		}
	}
	run := func(name string, code func() (size int)) {
		b.Run(name, func(b *testing.B) {
			size := 0
			for b.Loop() {
				size = code()
			}
			b.ReportMetric(float64(size)/writes, "B/write")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/writes, "ns/write")
		})
	}
	plain := bytes.Join(entries, nil)
	var encoder compact.Encoder
	var coded, scratch []byte
	encode := func() int {
		encoder.Reset()
		coded = coded[:0]
		for _, e := range entries {
			coded = encoder.Encode(coded, e)
		}
		return len(coded) + len(encoder.AppendNames(nil))
	}
	encode()
	run("s2", func() (size int) {
		for block := range slices.Chunk(plain, 8<<10) {
			scratch = s2.Encode(scratch[:cap(scratch)], block)
			size += len(scratch)
		}
		return size
	})
	run("encode", encode)
	run("decode", func() int {
		for r := codec.NewReader(coded); r.More(); {
			scratch = encoder.Dictionary().Decode(scratch[:0], &r)
		}
		return len(plain)
	})
}

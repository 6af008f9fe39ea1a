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
	var heads, answers [][]byte
	var times []uint64
	for _, e := range entries {
		var w entry.Write
		for r := entry.Read(e[1:]); r.Next(&w); {
			if w.Completes() && !w.IsNote() {
				writes++
				heads, answers, times = append(heads, w.Head), append(answers, w.Answer), append(times, r.Times.Time)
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
	plain := lineUp(entries)
	lineUp(heads)
	lineUp(answers)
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
	run("parts", func() (size int) {
		encoder.Reset()
		for i, time := range times {
			scratch = encoder.EncodeAnswer(encoder.EncodeHead(scratch[:0], slices.Clip(heads[i]), time), slices.Clip(answers[i]), time)
			size += len(scratch)
		}
		return size
	})
}

// lineUp moves some strings next to each other, as they lie in a node, and returns them all.
func lineUp(strings [][]byte) []byte {
	all, at := bytes.Join(strings, nil), 0
	for i, s := range strings {
		strings[i], at = all[at:at+len(s)], at+len(s)
	}
	return all
}

//go:build unix

package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/parcelwise/waybill/internal/model/entry"
)

// BenchmarkCoding times one item of each kind in a checkpoint of scans from 900 clients, beside S2.
//
//	go test ./internal/storage/store -run '^$' -bench Coding
func BenchmarkCoding(b *testing.B) {
	const packs, perPack = 1000, 40
	last := append(slotKey(nil, 1), "9do1sj396nf9/parcel/0-99"...)
	for kind, name := range []string{headsPack: "head", eventsPack: "event", recordsPack: "record"} {
		if kind == 0 {
			continue
		}
		plain, e := checkpointPacks(packKind(kind), packs, perPack), newPackEncoder()
		var coded, compressed [][]byte
		for _, pack := range plain {
			coded, compressed = append(coded, bytes.Clone(e.encode(packKind(kind), last, pack))), append(compressed, s2.Encode(nil, pack))
		}
		var d packDecoder
		room := make([]byte, 64<<10)
		run := func(what string, stored [][]byte, do func(i int)) {
			b.Run(name+"/"+what, func(b *testing.B) {
				for i := 0; i < b.N; i += perPack {
					do(i / perPack % packs)
				}
				b.ReportMetric(float64(len(slices.Concat(stored...)))/packs/perPack, "B/item")
			})
		}
		run("encode", coded, func(i int) { e.encode(packKind(kind), last, plain[i]) })
		run("decode", plain, func(i int) { _, _ = d.decode(e.shapes.Dictionary(), last, coded[i]) })
		run("s2-encode", compressed, func(i int) { s2.Encode(room, plain[i]) })
		run("s2-decode", plain, func(i int) { _, _ = s2.Decode(room, compressed[i]) })
	}
}

func checkpointPacks(kind packKind, packs, perPack int) (all [][]byte) {
	random, text := rand.New(rand.NewPCG(1, 2)), rand.NewChaCha8([32]byte{})
	var clients [][]byte
	for i := range 900 {
		clients = append(clients, fmt.Appendf(nil, "hub-%d/%012X", i, random.Uint64()>>16))
	}
	for range packs {
		var pack []byte
		var last record
		for i := range perPack {
			key := fmt.Appendf(nil, "9do1sj396nf9/parcel/0-%d", 1e9+i*1e7+random.IntN(1e7))
			client, seq := clients[random.IntN(len(clients))], sampleTime+random.Uint64N(2e6)
			state, length, deadline := targetStates[random.IntN(10)], 1+random.Uint64N(45), seq+sampleDeadline-sampleTime+random.Uint64N(8000)
			s := stretch{field: []byte("history"), first: length, count: 1}
			switch kind {
			case headsPack:
				s.origin = 123456
				pack = appendCarried((&head{point: point{key: key}, value: scanHead(state, length, deadline)}).appendTo(pack), s.appendTo(nil, nil))
			case eventsPack:
				scan := event{client: client, seq: seq, text: make([]byte, 100)}
				_, _ = text.Read(scan.text)
				s.events = scan.appendTo(nil)
				pack = s.appendTo(pack, key)
			default:
				done := entry.Completion{Fingerprint: random.Uint64(), Answer: scanAnswer(state, length, deadline, random.Uint64())}
				pack = (&record{client: client, seq: seq, Completion: done}).appendAfter(pack, &last, false)
			}
		}
		all = append(all, pack)
	}
	return all
}

package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// ImportSeeds is the first of the seeds in which files are imported amid the faults. Add InNewestFormat or Upgrading to it.
const ImportSeeds = FollowUpSeeds + ExpiringSeeds/2

// ImportMarks are reached by ImportSeeds.
var ImportMarks = []Mark{ImportResumed, ImportLeftOut, ImportTooLate, ImportErased, ImportGiven}

// These are those marks.
const (
	ImportResumed Mark = "an imported history went on in a later term"
	ImportLeftOut Mark = "an import found a key taken"
	ImportTooLate Mark = "an import found a record past its deadline"
	ImportGiven   Mark = "a consumer of changes got an imported record"
	ImportErased  Mark = "an imported record expired before its history was whole"
)

const importedPrefix, mostFiles = "imported/", 20

func isImported(key []byte) bool { return strings.HasPrefix(string(key), importedPrefix) }

// An importFile has the records that one import has for one shard. Several files have the same keys, with other contents.
type importFile struct {
	id      uint64
	shard   uint32
	records map[string]*record.Piece
	pieces  [][]byte
	// firstTexts has the text of the first event in each piece that does not begin a record.
	firstTexts map[string]bool
	// created has the keys of the records that the ledger has seen this file create.
	created map[string]bool
	// done is the mark that an importer was last told, once that covers all pieces.
	done *api.ImportMark
	// paused holds its importers back.
	paused bool
}

func (f *importFile) add(p *record.Piece) {
	if f.pieces = append(f.pieces, p.Append(nil)); !p.Begins {
		f.firstTexts[string(p.Histories[0].Events[0].Text)] = true
	}
}

// beginsPiece reports whether a logged write to an imported key is the first of its piece.
func (w *world) beginsPiece(logged *entry.Write) bool {
	if len(logged.Client) == 0 {
		return !logged.Erases()
	}
	return slices.ContainsFunc(w.files, func(f *importFile) bool { return f.firstTexts[string(logged.Events[0].Text)] })
}

func runWithImports(seed uint64, hasty bool, log io.Writer) Result {
	d := newDice(seed)
	shape := drawShape(d)
	shape.hasty = hasty
	pick(d, shape.useRealStore, shape.tighten, shape.useFollowUps, func(dice) {})(d)
	if seed%2 == 1 {
		shape.limits[limit.WholeHeadBytes] = 1
	}
	return newWorld(shape, d, log).play(func(w *world) {
		w.startClients()
		w.startFaults()
		// With the most files, an owner can't keep all their marks in memory.
		files := pick[uint64](d, 1, 3, mostFiles)
		for id := range files {
			for shard := range uint32(min(w.shape.shards, 2)) {
				w.after(d.between(0, w.shape.faultTime), func() { w.startImport(id+1, shard) })
			}
		}
		w.runFor(w.shape.faultTime)
		w.runUntil(func() bool { return w.now >= w.zombieUntil })
		// With the tightest limits each piece is an entry, and a follower may get only one entry in a round trip.
		// That follower can't catch up while dozens of importers keep its shard busy, so those wait until it has.
		for _, f := range w.files {
			f.paused = files == mostFiles && w.shape.limits[limit.PendingBytes] != 0
		}
		w.settle()
		patience := mendTime
		for _, f := range w.files {
			f.paused = false
			patience += time.Duration(len(f.pieces)) * 100 * time.Millisecond
		}
		// Clients must be served while the importers go on, however many those are.
		w.runFor(time.Second)
		for _, l := range w.ledgers {
			w.probe(w.keys[l.shard])
		}
		w.await(patience, w.unimported)
		w.await(mendTime, w.unrest)
		w.checkSubscribers()
		w.checkImports()
	})
}

// startImport makes a file, and runs one or two importers on it.
func (w *world) startImport(id uint64, shard uint32) {
	f := &importFile{id: id, shard: shard, records: map[string]*record.Piece{}, created: map[string]bool{}, firstTexts: map[string]bool{}}
	for n, wanted := 0, 1+w.dice.IntN(8); len(f.records) < wanted; n++ {
		if key := fmt.Sprint(importedPrefix, n); w.ledgerOf(key).shard == shard && w.dice.chance(0.5) {
			f.records[key] = w.drawImported(key, id)
			f.records[key].Split(pick(w.dice, 1, 1500, 10_000), f.add)
		}
	}
	w.files = append(w.files, f)
	for range pick(w.dice, 1, 1, 2) {
		w.importFrom(f, 0)
	}
}

// drawImported makes a record whose counter names its file. Its histories may be trimmed, in part or whole.
func (w *world) drawImported(key string, file uint64) *record.Piece {
	p := &record.Piece{Key: []byte(key), Begins: true, Counters: []record.PieceCounter{{Field: []byte(counterField), Total: int64(file)}}}
	if w.dice.chance(0.4) {
		// Wall clocks may be an hour off, so this goes by the shard's own time.
		if now := w.ledgerOf(key).last.times.Time; now != 0 {
			p.ExpiresAt = now + uint64(w.dice.between(0, 5*time.Second).Microseconds())
		}
	}
	for _, field := range []string{"a", "b"}[:w.dice.IntN(3)] {
		h := record.PieceHistory{Field: []byte(field), First: pick[uint64](w.dice, 1, 1, 2, 500)}
		for n := range pick(w.dice, 0, 1, 3, 20) {
			h.Events = append(h.Events, record.PieceEvent{Client: fmt.Append(nil, "old-", n%3), Seq: api.MinSeq + w.dice.Uint64N(1000), Text: fmt.Append(nil, file, key, field, n)})
		}
		if h.Length = h.First + uint64(len(h.Events)) - 1; h.Length > 0 {
			p.Histories = append(p.Histories, h)
		}
	}
	return p
}

// importFrom sends the next few pieces, and goes on after an answer or a silence. Now and then it is killed, and starts from the beginning.
func (w *world) importFrom(f *importFile, after uint64) {
	if f.done != nil {
		return
	}
	goOn := sync.OnceFunc(func() { w.after(w.dice.between(0, 400*time.Millisecond), func() { w.importFrom(f, after) }) })
	if f.paused || !w.layout().Formats.Uses(cluster.Format9) {
		goOn()
		return
	}
	w.after(timeout.Reply, goOn)
	if !w.calm && w.dice.chance(0.1) {
		after = 0
		w.after(w.dice.upTo(time.Second), goOn)
	}
	m, count := w.anyMember(), uint64(len(f.pieces))
	request := &api.Import{Shard: f.shard, File: f.id, After: after, Pieces: f.pieces[after:min(count, after+w.dice.Uint64N(6))]}
	told := func(response *api.Response) {
		w.logf("file %d in shard %d, %d of %d pieces after %d: %v", f.id, f.shard, len(request.Pieces), count, request.After, response.Response)
		switch mark := response.GetImported(); {
		case mark == nil && response.GetAnswer().GetOutcome() != api.Outcome_UNKNOWN:
			w.violate(ImportedOnce, "an import is refused: %v", response)
		case mark == nil:
		case mark.Pieces < request.After || mark.Pieces > count:
			w.violate(NothingLost, "file %d is told that shard %d has done %d of %d pieces, after %d", f.id, f.shard, mark.Pieces, count, request.After)
		case mark.Pieces == count:
			f.done = mark
		default:
			after = mark.Pieces
		}
		goOn()
	}
	w.carry(func() {
		if p := m.process; p != nil {
			p.input.Calls = append(p.input.Calls, call.New(&api.Request{Request: &api.Request_Import{Import: request.CloneVT()}}, carriedReplier{w, told}))
			p.wake()
		}
	})
}

// carriedReplier takes a response back over the bad network.
type carriedReplier struct {
	world *world
	then  func(*api.Response)
}

func (r carriedReplier) Reply(response *api.Response) { r.world.carry(func() { r.then(response) }) }

func (w *world) unimported() error {
	if i := slices.IndexFunc(w.files, func(f *importFile) bool { return f.done == nil }); i >= 0 {
		return fmt.Errorf("shard %d has not finished file %d", w.files[i].shard, w.files[i].id)
	}
	for key, r := range w.imported {
		if r.due != 0 {
			return fmt.Errorf("shard %d has an imported record that is yet to be erased", w.ledgerOf(key).shard)
		}
	}
	return nil
}

package store

import (
	"bytes"
	"hash/maphash"
	"iter"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
)

// A buffer has an index for each way of reading it. An index catches up only
// when it is used, so followers pay for none, and owners seldom for more than one.
type indexKind int

const (
	byKey indexKind = iota
	byEvent
	byClient
	byID
	indexKinds
)

// indexEntrySize is about what an entry takes in a Go map.
const indexEntrySize = 32

// An index maps a hash to the last write that has it, among a buffer's first entries.
type index struct {
	last map[uint64]place
	// patches is for byKey, whose last leaves patches out. It has the sum of those that follow there.
	patches map[string][]byte
	entries int
}

var indexSeed = maphash.MakeSeed()

func hashBytes(b []byte) uint64 { return maphash.Bytes(indexSeed, b) }

func hashString(s string) uint64 { return maphash.String(indexSeed, s) }

func mix(hash, more uint64) uint64 { return hash*0x9e3779b97f4a7c15 + more }

// walk reads into w each write of some entries, and yields its place.
func (b blocks) walk(entries []extent, w *entry.Write) iter.Seq[place] {
	return func(yield func(place) bool) {
		for e := range b.each(entries) {
			for at := range walk(placeOf(int(e.block), int(e.offset)), b.writes(e), w) {
				if !yield(at) {
					return
				}
			}
		}
	}
}

// catchUp returns an index that covers the backlog. The caller holds b.indexing.
func (b backlog) catchUp(kind indexKind) *index {
	ix, w := &b.indexes[kind], &b.scratch
	if ix.entries == len(b.entries) {
		return ix
	}
	if ix.last == nil {
		ix.last = map[uint64]place{}
	}
	before, grown := len(ix.last), 0
	for at := range b.blocks.walk(b.entries[ix.entries:], w) {
		switch kind {
		case byKey:
			grown += ix.addByKey(w, at)
		case byEvent:
			for _, event := range w.Events {
				ix.last[mix(mix(hashBytes(w.Key), hashBytes(event.Field)), event.Position)] = at
			}
		case byClient:
			if w.Completes() {
				ix.last[hashBytes(w.Client)] = at
			}
		case byID:
			if w.Completes() {
				ix.last[mix(hashBytes(w.Client), w.Seq)] = at
			}
		}
	}
	ix.entries = len(b.entries)
	b.tape.size.Add(int64((len(ix.last)-before)*indexEntrySize + grown))
	return ix
}

// addByKey returns by how much the patches have grown.
func (ix *index) addByKey(w *entry.Write, at place) (grown int) {
	sum, patched := ix.patches[string(w.Key)]
	switch before := len(sum); {
	case !fields.IsPatch(w.Head):
		ix.last[hashBytes(w.Key)] = at
		delete(ix.patches, string(w.Key))
		return 0
	case patched:
		sum = fields.Apply(sum, w.Head)
		ix.patches[string(w.Key)] = sum // It may have moved, even if its length is the same.
		return len(sum) - before
	case ix.patches == nil:
		ix.patches = map[string][]byte{}
	}
	ix.patches[string(w.Key)] = bytes.Clone(w.Head)
	return indexEntrySize + len(w.Key) + len(w.Head)
}

// search calls visit with every write that may be the last one with the hash, in
// order. Visit reports whether the write is a true match.
func (b backlog) search(kind indexKind, hash uint64, visit func(*entry.Write) bool) {
	b.indexing.Lock()
	defer b.indexing.Unlock()
	b.searchLocked(kind, hash, visit)
}

func (b backlog) searchLocked(kind indexKind, hash uint64, visit func(*entry.Write) bool) {
	if len(b.entries) > len(b.seen.entries) {
		b.seen = b
	}
	b = b.seen
	at, ok := b.catchUp(kind).last[hash]
	if !ok {
		return
	}
	readWrite(b.blocks.from(at), &b.scratch)
	if visit(&b.scratch) {
		return
	}
	// Hashes collided, which is too rare to be worth more than a walk.
	for range b.blocks.walk(b.entries, &b.scratch) {
		visit(&b.scratch)
	}
}

// head returns a head or a patch, or nil if the backlog has no write to key.
func (b backlog) head(key string) (head []byte) {
	b.indexing.Lock()
	defer b.indexing.Unlock()
	b.searchLocked(byKey, hashString(key), func(w *entry.Write) bool {
		if len(w.Key) == 0 || string(w.Key) != key || fields.IsPatch(w.Head) {
			return false
		}
		head = append([]byte{}, w.Head...)
		return true
	})
	switch patch := b.indexes[byKey].patches[key]; {
	case patch == nil:
		return head
	case head == nil:
		return bytes.Clone(patch)
	default:
		return fields.Apply(head, patch)
	}
}

// mayHave spares a cold history a search for each of its events. It makes no index that is not in use already.
func (b backlog) mayHave(key string) bool {
	b.indexing.Lock()
	inUse := b.indexes[byKey].entries > 0
	b.indexing.Unlock()
	return !inUse || b.head(key) != nil
}

func (b backlog) event(key, field string, position uint64) (found *api.Event) {
	b.search(byEvent, mix(mix(hashString(key), hashString(field)), position), func(w *entry.Write) bool {
		for _, event := range w.Events {
			if event.Position == position && string(event.Field) == field && string(w.Key) == key {
				found = &api.Event{Position: position, Event: string(event.Text), Client: string(w.Client), Seq: w.Seq}
				return true
			}
		}
		return false
	})
	return found
}

// latest returns a client's highest seq in the backlog, or 0.
func (b backlog) latest(client string) (seq uint64) {
	b.search(byClient, hashString(client), func(w *entry.Write) bool {
		if string(w.Client) != client || !w.Completes() {
			return false
		}
		seq = w.Seq
		return true
	})
	return seq
}

func (b backlog) record(client string, seq uint64) (found *entry.Completion) {
	b.search(byID, mix(hashString(client), seq), func(w *entry.Write) bool {
		if w.Seq != seq || string(w.Client) != client || !w.Completes() {
			return false
		}
		found = &entry.Completion{Fingerprint: w.Fingerprint, Answer: bytes.Clone(w.Answer)}
		return true
	})
	return found
}

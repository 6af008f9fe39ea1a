package core

import (
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// A shard without an owner logs no time, and only its replicas know how old its last entry is (shard/age.go).
// So that this outlives them all, a node notes those ages with the time. Its next run adds its own absence.

// lastEntry is the end of one shard's log, and how many µs old that surely was when the last run ended.
type lastEntry struct {
	id  raftlog.EntryID
	age uint64
}

// encodeAges returns the shards' part of a note of the time.
func (c *Core) encodeAges() string {
	var buf []byte
	for _, s := range c.slots {
		if s.replica == nil {
			continue
		}
		if age := s.replica.UnloggedAge(); age != 0 {
			last := s.replica.Log().Last()
			buf = codec.AppendUints(buf, uint64(s.shard), last.Index, last.Term, age)
		}
	}
	return string(buf)
}

// restoreAges follows the start of the replicas. An age holds only for the entry that it was noted with.
func (c *Core) restoreAges(encoded string) error {
	noted, r := map[uint32]lastEntry{}, codec.NewReader([]byte(encoded))
	for r.Err() == nil && r.More() {
		shard := uint32(r.Uint())
		noted[shard] = lastEntry{raftlog.EntryID{Index: r.Uint(), Term: r.Uint()}, r.Uint()}
	}
	c.lastEntries = map[uint32]lastEntry{}
	for _, s := range c.slots {
		if s.replica == nil {
			continue
		}
		last := lastEntry{id: s.replica.Log().Last()}
		if noted[s.shard].id == last.id {
			last = noted[s.shard]
		}
		c.lastEntries[s.shard] = last
	}
	c.tellAges()
	return r.Err()
}

// tellAges is called at the start, and again once the absence is known.
func (c *Core) tellAges() {
	for _, s := range c.slots {
		if last, known := c.lastEntries[s.shard]; known && s.replica != nil {
			s.replica.WasOld(last.id, last.age+c.clock.Absence())
		}
	}
}

package node

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/store"
)

func (t *transfer) sendRemains() error {
	held := feed.Held{EndedRuns: t.node.mark.EndedRuns(), SetAside: new(t.node.hasSetAside.Load())}
	known, err := t.await(timeout.Contact, func(c *core.Core) (known bool) {
		held.Run, held.Lineage, held.Revision = c.Run(), c.Map().LineageName().String(), c.Map().Revision
		self, _ := c.Map().NodeNamed(t.node.config.Catalog.Name)
		held.FoundingDisk = self.FoundingDisk
		held.Disk, held.Keepers, held.Trust = t.node.directory.Identity.Disk, c.Map().Keepers, c.Map().Trust
		held.Replicas, known = c.Remains()
		held.PeerRuns = c.PeerRuns()
		held.Terms = c.WitnessedTerms()
		return known
	})
	if !known {
		return errors.Join(errors.New("this node is starting, or replacing a replica"), err)
	}
	held.Terms = t.node.withSavedTerms(held.Terms)
	for i, r := range held.Replicas {
		held.Replicas[i].LacksOnlyEvents = r.Damaged && t.node.store.LacksOnlyEvents(r.Shard)
	}
	out := t.stream()
	return errors.Join(out.JSON(held), out.End())
}

func (t *transfer) sendHoles() error {
	id, err := t.shard()
	if err != nil {
		return err
	}
	others, err := t.fullFilling(id)
	if err != nil {
		return err
	}
	out := t.stream()
	pulse := t.pulseSeldom(out)
	list := &holeList{out: out}
	lost := func(key, field string, first, last uint64, _ func(*api.Event) error) error {
		return list.add(feed.Hole{Key: key, Field: field, First: first, Last: last})
	}
	fill := others.filler(sameHistory, func(key, field string, first, last uint64, _ func(*api.Event) error) error {
		return others.filler(inDoubt, lost)(key, field, first, last, func(e *api.Event) error {
			doubted := feed.Hole{Key: key, Field: field, First: e.Position, Last: e.Position, InDoubt: true, Client: e.Client, Seq: e.Seq}
			return errors.Join(list.add(doubted), pulse())
		})
	})
	err = t.node.store.EachHole(id, pulse, func(key, field string, first, last uint64) error {
		return errors.Join(fill(key, field, first, last, func(*api.Event) error { return pulse() }), list.flush())
	})
	if err != nil {
		return err
	}
	return out.End()
}

// A holeList joins the parts of one hole that go on from each other, and are of one kind.
type holeList struct {
	out  *feed.Writer
	open *feed.Hole
}

func (l *holeList) add(h feed.Hole) error {
	if l.open != nil && l.open.InDoubt == h.InDoubt && l.open.Last+1 == h.First {
		l.open.Last = h.Last
		return nil
	}
	err := l.flush()
	l.open = &h
	return err
}

func (l *holeList) flush() error {
	open := l.open
	if l.open = nil; open == nil {
		return nil
	}
	return l.out.JSON(open)
}

// recoveryFiller gives up the events that no copy has. Those in doubt need the operator's word.
func recoveryFiller(others *filling, choice feed.OldEvents) store.Filler {
	giveUp := func(_, _ string, _, _ uint64, _ func(*api.Event) error) error { return nil }
	keep := others.filler(inDoubt, giveUp)
	switch choice {
	case feed.KeepOldEvents:
		return others.filler(sameHistory, keep)
	case feed.DropOldEvents:
		return others.filler(sameHistory, giveUp)
	}
	return others.filler(sameHistory, func(key, field string, first, last uint64, _ func(*api.Event) error) error {
		return keep(key, field, first, last, func(*api.Event) error { return errors.New(feed.AskOldEvents) })
	})
}

// fullFilling needs the word of every node, or a recovery could give up more events than it has listed.
func (t *transfer) fullFilling(id uint32) (*filling, error) {
	f, err := t.node.newFilling(t.ctx(), id)
	if err != nil {
		return nil, err
	}
	f.meetAll()
	return f, f.silent
}

// revive founds a generation of a shard from this node's superseded replica. It makes a copy, so
// that the replica stays as it is until one step of the store puts the new one in its place.
func (t *transfer) revive() error {
	generation := t.number("generation")
	id, err := t.shard()
	if err != nil {
		return err
	}
	wasAhead, err := t.checkFence()
	if err != nil {
		return err
	}
	committed, through := t.number(feed.Committed), uint64(shard.WholeLog)
	if t.query(feed.DropAfter) != "" {
		through = t.number(feed.DropAfter)
	}
	var tail [][]byte
	survivor := func(c *core.Core) *shard.Replica {
		replica := c.Survivor(id, generation)
		if replica != nil {
			tail = replica.Tail(generation, committed, through)
		}
		return replica
	}
	export := t.node.store.Export
	var out *feed.Writer
	if t.node.store.LacksOnlyEvents(id) {
		others, err := t.fullFilling(id)
		if err != nil {
			return err
		}
		fill := recoveryFiller(others, feed.OldEvents(t.query(feed.OldEventsChoice)))
		export = func(id uint32) state.Snapshot {
			return t.node.store.ExportRemains(id, func(key, field string, first, last uint64, give func(*api.Event) error) error {
				return errors.Join(fill(key, field, first, last, give), out.Pulse(), t.control.Flush())
			})
		}
	}
	return t.withExport(id, survivor, export, func(summary shard.Summary, snapshot state.Snapshot) error {
		out = t.stream()
		staged, err := t.node.restage(id, snapshot, pulse{t, out})
		if err != nil {
			return err
		}
		err = t.node.extend(&summary, staged, func() (data []byte, err error) {
			if len(tail) == 0 {
				return nil, io.EOF
			}
			data, tail = tail[0], tail[1:]
			return data, nil
		})
		if err == nil {
			err = t.node.store.CheckCopy(staged, t.pulseSeldom(out))
		}
		if err == nil {
			err = t.found(id, func(c *core.Core, reply func(bool)) { c.Recover(summary, generation, wasAhead, staged, reply) })
		}
		if err != nil {
			return err
		}
		return out.End()
	})
}

// checkFence fails unless the lost ids can be fenced. It returns what the operator has said of the clocks, if anything.
func (t *transfer) checkFence() (wasAhead *time.Duration, _ error) {
	if t.query(feed.WasAhead) != "" {
		wasAhead = new(time.Duration(t.number(feed.WasAhead)))
	}
	refusal, err := ask(t.ctx(), t.node, func(c *core.Core) error { return c.CheckFence(wasAhead) })
	if errors.Is(refusal, clock.ErrStepped) {
		return nil, &admin.Error{Status: http.StatusConflict, Message: refusal.Error() + ". " + feed.AskWasAhead}
	}
	return wasAhead, errors.Join(refusal, err)
}

// restage copies a snapshot within the store. Watch sees it pass, and may end it.
func (n *Node) restage(id uint32, snapshot state.Snapshot, watch io.Writer) (state.Staged, error) {
	reader, writer := io.Pipe()
	var copying sync.WaitGroup
	copying.Go(func() {
		_, err := snapshot.WriteTo(io.MultiWriter(writer, watch))
		writer.CloseWithError(err)
	})
	defer copying.Wait()
	defer reader.Close()
	staged, err := n.store.Stage(id, reader)
	if err != nil {
		return nil, fmt.Errorf("copying the replica: %w", err)
	}
	return staged, nil
}

// A pulse sends a byte of a stream for each write.
type pulse struct {
	transfer *transfer
	out      *feed.Writer
}

func (p pulse) Write(data []byte) (int, error) {
	return len(data), errors.Join(p.out.Message(nil), p.out.Flush(), p.transfer.control.Flush())
}

// extend applies entries to staged data and its summary, or discards the data.
func (n *Node) extend(summary *shard.Summary, staged state.Staged, next func() ([]byte, error)) error {
	err := n.store.Extend(staged, summary.Taking(next))
	if err != nil {
		staged.Discard()
	}
	return err
}

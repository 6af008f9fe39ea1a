package store

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/durable"
)

// A piece is some frames of a snapshot, on their way to the disk. It has either
// writes or none, as writes can only be laid over heads that have been committed.
type piece struct {
	*staged
	frames []frame
	size   int
	// done gets the result of the piece's commit.
	done chan error
}

func (s *staged) newPiece() *piece { return &piece{staged: s, done: make(chan error, 1)} }

// sharedCommit is the size at which a commit takes no more pieces. If it took all,
// their snapshots would end together, and the disk would idle while the next ones came.
const sharedCommit = 32 << 20

// pieces wait for a commit. A commit costs several syncs, and a node that
// starts empty takes thousands of small snapshots, so those that wait share one.
type pieces struct {
	// turn is full while one of the waiting snapshots commits for the others.
	turn chan struct{}

	// held is the bytes in all pieces and staged runs. Once that is memory, each snapshot commits what it has before it takes another frame.
	held   atomic.Int64
	memory int64
	// runs counts the staged runs that are being written (event_stage.go).
	runs atomic.Int64

	mu      sync.Mutex
	waiting []*piece
}

func (ps *pieces) add(p *piece) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.waiting = append(ps.waiting, p)
}

// take returns the oldest pieces, in order of slot. A snapshot has only one at a time.
func (ps *pieces) take() (taken []*piece) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	size := 0
	for _, p := range ps.waiting {
		if size < sharedCommit {
			taken, size = append(taken, p), size+p.size
		}
	}
	ps.waiting = slices.Delete(ps.waiting, 0, len(taken))
	slices.SortFunc(taken, func(a, b *piece) int { return cmp.Compare(a.slot, b.slot) })
	return taken
}

func (s *Store) stagePiece(p *piece) error {
	if p.size == 0 {
		return nil
	}
	s.pieces.add(p)
	for len(p.done) == 0 {
		select {
		case err := <-p.done:
			return err
		case s.pieces.turn <- struct{}{}:
		}
		s.commitPieces()
		<-s.pieces.turn
	}
	return <-p.done
}

func (s *Store) commitPieces() {
	var taken []*piece
	size := 0
	for _, p := range s.pieces.take() {
		if p.fits(size + p.size) {
			taken, size = append(taken, p), size+p.size
		} else {
			p.done <- ErrNoRoom
		}
	}
	b := s.newBatch()
	b.rows.heads.options.Category, b.rows.events.options.Category, b.records.options.Category = durable.Copies, durable.Copies, durable.Copies
	for _, p := range taken {
		b.addPiece(p)
	}
	result := s.commitStaged(b.end())
	for _, p := range taken {
		p.done <- result
	}
}

// commitStaged takes the result of a writer. Until its tables are whole, a snapshot can fail without harm to the store.
func (s *Store) commitStaged(added []*segment, err error) error {
	if err != nil || len(added) == 0 {
		return err
	}
	return s.exclusively(func() error {
		e := &edit{added: s.asNewest(added)}
		// A snapshot's last writes may erase events that it has just put in event files.
		if slices.ContainsFunc(added, func(in *segment) bool { return in.cuts > 0 }) {
			e.marked = s.taintEventFiles()
		}
		return s.commit(e)
	})
}

// addPiece writes frames that an inspector has passed. Slots must come in rising order.
func (b *batch) addPiece(p *piece) {
	var writes []chunk
	for _, f := range p.frames {
		switch r := codec.NewReader(f.items); f.part {
		case partRecords:
			for record := (record{slot: p.slot}); r.More(); {
				record.readNext(&r)
				b.records.add(&record)
			}
		case partRows:
			b.rows.addFrame(p.slot, f.items)
		default:
			writes = append(writes, slices.Clip(f.items))
		}
	}
	if len(writes) > 0 {
		b.add(p.slot, writes)
	}
}

func (w *rowWriter) addFrame(slot slot, items []byte) {
	readRows(items, func(h *head) bool {
		h.slot = slot
		w.addHead(h, nil)
		return true
	}, func(s *stretch) bool {
		w.events.addStretch(s)
		return true
	})
}

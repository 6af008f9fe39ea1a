package outbox

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/parcelwise/waybill/client/outbox/internal/mirror"
)

// Sending a write makes the log longer, and it gets shorter only by a rewrite, for which one file is there twice.
// So the outbox always holds room for a rewrite, and takes a new write only if it can hold some headroom too.
// When the disk is full, ids and results use the headroom up. By then there are results to forget, which takes no room.

// headroom is enough to append the largest entry to both files, and for many small ones between two rewrites.
func headroom(largest int) int { return 4*largest + 2*spareBytes }

// roomFor returns what must be held before r is appended.
func (f *file) roomFor(r record) int {
	q := &f.queue
	room, largest, forgetsOnly := q.stored, q.largest, true
	for _, s := range r.Steps {
		if s.Entry != nil {
			room += len(s.Entry) + stepOverhead
			largest, forgetsOnly = max(largest, len(s.Entry)), false
		}
	}
	switch {
	case forgetsOnly:
		return 0
	case r.Last > q.last:
		return room + headroom(largest)
	}
	return room
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// makeRoomFor follows a batch that did not fit. It refuses the new writes in it, and tries the rest again.
func (f *file) makeRoomFor(batch []*commit, why error) error {
	for _, c := range batch {
		if c.adds {
			c.err = fmt.Errorf("%w: %v", ErrFull, why)
		}
	}
	room, r := &f.log.Room, f.recordOf(batch)
	if len(r.Steps) == 0 {
		if f.log.Size() > f.queue.stored+spareBytes {
			f.rewriteInRoom()
		}
		return nil
	}
	// Whatever has filled the disk takes all that is left free, so no more is given up than is needed at once.
	length := 0
	for _, s := range r.Steps {
		length += len(s.Entry) + stepOverhead
	}
	bite, kept := mirror.AppendSize(length), f.roomFor(r)
	if room.Size()-bite < max(kept, f.queue.stored+mirror.AppendSize(0)) && f.log.Size() > f.queue.stored+stepOverhead {
		f.rewriteInRoom()
	}
	room.Shrink(max(room.Size()-bite, kept))
	return f.append(r)
}

// rewriteInRoom takes back the room that it has used, and what it has freed.
func (f *file) rewriteInRoom() {
	room := &f.log.Room
	room.Shrink(room.Size() - f.queue.stored - mirror.AppendSize(0))
	f.rewrite()
	_ = room.Hold(f.queue.stored + headroom(f.queue.largest)) // On a full disk it gets only a part.
}

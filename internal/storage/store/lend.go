package store

import (
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// A checkpoint tells the long log where its event file has each text, and the long log then stores only that offset.
// journal/borrowed-texts.md has the design.

// isLent reports whether an event file may have been lent, and so must never be patched. Only such a file has its origin for a number.
func (s *segment) isLent() bool { return s.isEventFile() && s.id == s.highest }

// A lender makes the loans of one checkpoint. Its methods do nothing if it is nil.
type lender struct {
	file   *runWriter
	borrow func(state.Loan)
	loan   state.Loan

	// The slot's events are numbered in the order in which they were applied. firsts has the number of each write's first.
	firsts []int32
	events int32
	// texts are in the file's order. The first found have their offsets in the file, and the others in the open pack's items.
	texts []numberedText
	found int
	// byNumber has the index of each event's text, plus 1.
	byNumber []int32
}

type numberedText struct {
	state.Text
	number int32
}

// newLender takes the writer of a checkpoint's event file, before its first pack.
func (s *Store) newLender(file *runWriter, borrow func(state.Loan)) *lender {
	l := &lender{file: file, borrow: borrow, loan: state.Loan{Path: s.tables.Path(file.highest)}}
	file.writer, file.onPack = s.tables.Create(file.highest, table.Options{}), l.place
	return l
}

// countWrite takes how many events the slot's next write has.
func (l *lender) countWrite(events int) {
	if l != nil {
		l.firsts, l.events = append(l.firsts, l.events), l.events+int32(events)
	}
}

// firstOf returns the number of a write's first event.
func (l *lender) firstOf(write int) int32 {
	if l == nil {
		return 0
	}
	return l.firsts[write]
}

// add follows the event's addition to the open pack, whose items then end with its text.
func (l *lender) add(e *event, end int) {
	if l != nil && len(e.text) > 0 && l.file.writer.Size()-l.loan.Size < state.LoanSpan {
		l.texts = append(l.texts, numberedText{state.Text{Bytes: e.text, Offset: int64(end - len(e.text))}, e.number})
	}
}

// place takes the offset of the open pack's items.
func (l *lender) place(offset int64) {
	for ; l.found < len(l.texts); l.found++ {
		l.texts[l.found].Offset += offset
	}
}

// lend ends a slot.
func (l *lender) lend(shard uint32) {
	if l == nil {
		return
	}
	l.file.endEventsPack()
	l.byNumber = append(l.byNumber[:0], make([]int32, l.events)...)
	for i := range l.found {
		l.byNumber[l.texts[i].number] = int32(i + 1)
	}
	loan := &l.loan
	loan.Shard, loan.Size, loan.Texts = shard, l.file.writer.Size(), loan.Texts[:0]
	for _, i := range l.byNumber {
		if i > 0 {
			loan.Texts = append(loan.Texts, l.texts[i-1].Text)
		}
	}
	l.borrow(*loan)
	l.firsts, l.events, l.texts, l.found = l.firsts[:0], 0, l.texts[:0], 0
}

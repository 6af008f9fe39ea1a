package api

// OpList builds a list of operations. Its first add, append and move take no memory but the list's own.
// The zero value is empty, and must not be copied once used.
type OpList struct {
	ops  []*Op
	room [3]*Op

	hasAdd, hasAppend, hasMove bool
	append                     appendSpace
	move                       moveSpace
	add                        addSpace
}

// Ops returns the operations, which are good until Reset.
func (l *OpList) Ops() []*Op { return l.ops }

// Reset empties the list.
func (l *OpList) Reset() { l.ops, l.hasAdd, l.hasAppend, l.hasMove = nil, false, false, false }

// Add lists an add without bounds.
func (l *OpList) Add(field string, amount int64) {
	l.push(take(&l.add, &l.hasAdd).set(field, amount))
}

// Append lists an append.
func (l *OpList) Append(field, event string) {
	l.push(take(&l.append, &l.hasAppend).set(field, event))
}

// Move lists a move.
func (l *OpList) Move(field, from, to string) {
	l.push(take(&l.move, &l.hasMove).set(field, from, to))
}

// Copy lists a deep copy of op.
func (l *OpList) Copy(op *Op) {
	switch add, event, move := op.GetAdd(), op.GetAppend(), op.GetMove(); {
	case op == nil || len(op.unknownFields) > 0:
		l.push(op.CloneVT())
	case add != nil && add.Min == nil && add.Max == nil && len(add.unknownFields) == 0:
		l.Add(add.Field, add.Amount)
	case event != nil && len(event.unknownFields) == 0:
		l.Append(event.Field, event.Event)
	case move != nil && len(move.unknownFields) == 0:
		l.Move(move.Field, move.From, move.To)
	default:
		l.push(op.CloneVT())
	}
}

func (l *OpList) push(op *Op) {
	if l.ops == nil {
		l.ops = l.room[:0]
	}
	l.ops = append(l.ops, op)
}

// take returns own the first time, and fresh memory after that.
func take[T any](own *T, taken *bool) *T {
	if *taken {
		return new(T)
	}
	*taken = true
	return own
}

// NewAdd returns an operation whose three layers share an allocation.
func NewAdd(field string, amount int64) *Op { return new(addSpace).set(field, amount) }

// NewAppend is like NewAdd.
func NewAppend(field, event string) *Op { return new(appendSpace).set(field, event) }

// NewMove is like NewAdd.
func NewMove(field, from, to string) *Op { return new(moveSpace).set(field, from, to) }

type addSpace struct {
	op   Op
	kind Op_Add
	body Add
}

func (s *addSpace) set(field string, amount int64) *Op {
	s.op.Op, s.kind.Add, s.body.Field, s.body.Amount = &s.kind, &s.body, field, amount
	return &s.op
}

type appendSpace struct {
	op   Op
	kind Op_Append
	body Append
}

func (s *appendSpace) set(field, event string) *Op {
	s.op.Op, s.kind.Append, s.body.Field, s.body.Event = &s.kind, &s.body, field, event
	return &s.op
}

type moveSpace struct {
	op   Op
	kind Op_Move
	body Move
}

func (s *moveSpace) set(field, from, to string) *Op {
	s.op.Op, s.kind.Move, s.body.Field, s.body.From, s.body.To = &s.kind, &s.body, field, from, to
	return &s.op
}

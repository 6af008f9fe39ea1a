package api

// Clone is CloneVT, with one allocation for the commonest operations in place of three.
func (op *Op) Clone() *Op {
	if op == nil || len(op.unknownFields) > 0 {
		return op.CloneVT()
	}
	if add := op.GetAdd(); add != nil && add.Min == nil && add.Max == nil && len(add.unknownFields) == 0 {
		return NewAdd(add.Field, add.Amount)
	}
	if event := op.GetAppend(); event != nil && len(event.unknownFields) == 0 {
		return NewAppend(event.Field, event.Event)
	}
	if move := op.GetMove(); move != nil && len(move.unknownFields) == 0 {
		return NewMove(move.Field, move.From, move.To)
	}
	return op.CloneVT()
}

// NewAdd returns an operation whose three layers share an allocation.
func NewAdd(field string, amount int64) *Op {
	s := &addSpace{body: Add{Field: field, Amount: amount}}
	s.op.Op, s.kind.Add = &s.kind, &s.body
	return &s.op
}

// NewAppend is like NewAdd.
func NewAppend(field, event string) *Op {
	s := &appendSpace{body: Append{Field: field, Event: event}}
	s.op.Op, s.kind.Append = &s.kind, &s.body
	return &s.op
}

// NewMove is like NewAdd.
func NewMove(field, from, to string) *Op {
	s := &moveSpace{body: Move{Field: field, From: from, To: to}}
	s.op.Op, s.kind.Move = &s.kind, &s.body
	return &s.op
}

type addSpace struct {
	op   Op
	kind Op_Add
	body Add
}

type appendSpace struct {
	op   Op
	kind Op_Append
	body Append
}

type moveSpace struct {
	op   Op
	kind Op_Move
	body Move
}

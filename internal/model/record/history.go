package record

import "github.com/parcelwise/waybill/internal/base/codec"

// notedHistory is the kind under which a history with notes is encoded. Its value is a
// string of bytes, as a state's is. Most histories are never trimmed or followed, and pay nothing.
const notedHistory = kind(OpaqueMark + 1)

// notes are what a head may know of a history besides its length.
type notes struct {
	// trimmed is the last position that is no longer kept.
	trimmed uint64
	// incarnation is 0 until a reader wants a cursor. It goes with the field, so a new history has another.
	incarnation uint64
	// lineage is the shard's as of the last event. That lineage found the history with the length inherited, and in the lineage parent.
	lineage, inherited, parent uint64
	// importing is the digest of the history that an import has yet to finish, or 0. It is encoded only if it is set, and needs format 9.
	importing uint64
}

func (f *field) readNoted(r *codec.Reader) {
	value := codec.NewReader(r.Bytes())
	f.kind, f.number = history, int64(value.Uint())
	f.notes = notes{value.Uint(), value.Uint(), value.Uint(), value.Uint(), value.Uint(), 0}
	if value.More() {
		f.notes.importing = value.Fixed()
	}
	if value.Err() != nil {
		r.Fail()
	}
}

func (f *field) appendNoted(buf []byte) []byte {
	value, n := make([]byte, 0, 64), f.notes
	for _, number := range [...]uint64{uint64(f.number), n.trimmed, n.incarnation, n.lineage, n.inherited, n.parent} {
		value = codec.AppendUint(value, number)
	}
	if n.importing != 0 {
		value = codec.AppendFixed(value, n.importing)
	}
	return codec.AppendBytes(appendName(buf, notedHistory, f.name), value)
}

// inherit notes how long a history was that a restore has brought into a lineage.
func (f *field) inherit(lineage uint64) {
	if f.notes.incarnation != 0 && f.notes.lineage != lineage {
		f.notes.parent, f.notes.lineage, f.notes.inherited = f.notes.lineage, lineage, uint64(f.number)
	}
}

// History describes one. It has the events from position First to Length.
type History struct {
	First, Length uint64
	// Incarnation is 0 if it has not been given one.
	Incarnation uint64
	// Its first Inherited events are sure to be those that it had in the lineage Parent, before the latest restore or recovery.
	Inherited, Parent uint64
}

// HistoryOf describes a field of a record in a shard of some lineage. Its Length is 0 if that is no history.
func HistoryOf(head []byte, name string, lineage uint64) History {
	return decodeField(head, codec.View(name)).history(lineage)
}

// Histories describes all those of a whole head, which may be a private record's.
func Histories(head []byte) map[string]History {
	all := map[string]History{}
	for r := codec.NewReader(fieldsOf(head)); r.More() && head[0] != OpaqueMark; {
		if f := readField(&r); f.kind == history {
			all[string(f.name)] = f.history(f.notes.lineage)
		}
	}
	return all
}

func (f field) history(lineage uint64) History {
	if f.kind != history {
		return History{First: 1}
	}
	f.inherit(lineage)
	n := &f.notes
	return History{First: n.trimmed + 1, Length: uint64(f.number), Incarnation: n.incarnation, Inherited: n.inherited, Parent: n.parent}
}

// Ended is a history as it was when it went. The write that deleted it may have appended to it first.
type Ended struct {
	Field               string
	Length, Incarnation uint64
}

func (f *field) ended() Ended { return Ended{string(f.name), uint64(f.number), f.notes.incarnation} }

// Erasure returns the effect of a record's expiry.
func Erasure(head []byte) *Effect {
	effect := new(Effect)
	for r := codec.NewReader(fieldsOf(head)); r.More(); {
		if f := readField(&r); f.kind == history {
			effect.Ended = append(effect.Ended, f.ended())
		}
	}
	return effect
}

// Incarnate returns the patch that gives one of a head's histories its incarnation.
func Incarnate(head []byte, name string, incarnation, lineage uint64) []byte {
	f := decodeField(head, codec.View(name))
	f.notes.incarnation, f.notes.lineage = incarnation, lineage
	patch := keepExpiry(nil, head)
	return f.appendNoted(append(patch, patchMark))
}

package record

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// Tail is for the entries that a forced recovery keeps, though they may never have committed. Readers may have seen
// other events at their positions. So the new lineage inherits a history only as far as it had come before them.
type Tail struct {
	Lineage uint64
	// sure has that length, by key and field.
	sure map[[2]string]uint64
}

// Rewrite returns a copy of the next entry, whose heads say so.
func (t *Tail) Rewrite(data []byte) []byte {
	if t.sure == nil {
		t.sure = make(map[[2]string]uint64)
	}
	reader := entry.Read(data)
	rewritten := entry.AppendTimes(nil, reader.Times)
	for w := new(entry.Write); reader.Next(w); {
		for _, event := range w.Events {
			name := [2]string{string(w.Key), string(event.Field)}
			if sure, known := t.sure[name]; event.Position != 0 && (!known || event.Position <= sure) {
				t.sure[name] = event.Position - 1
			}
		}
		if !entry.IsPrivate(w.Key) {
			w.Head = t.rewriteHead(string(w.Key), w.Head)
		}
		rewritten = entry.AppendWrite(rewritten, w)
	}
	return rewritten
}

func (t *Tail) rewriteHead(key string, head []byte) []byte {
	fields := readFields(head)
	for i := range fields {
		f := &fields[i]
		if sure, known := t.sure[[2]string{key, string(f.name)}]; known && f.notes.incarnation != 0 {
			f.inherit(t.Lineage)
			f.notes.inherited = sure
		}
	}
	return appendFields(slices.Clone(head[:len(head)-len(fieldsOf(head))]), fields)
}

func readFields(head []byte) (fields []field) {
	for r := codec.NewReader(fieldsOf(head)); r.More(); {
		fields = append(fields, readField(&r))
	}
	return fields
}

package once

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// A device whose token is revoked can't ask about its last ids, and its next token may come after their outcomes are gone.
// So each shard keeps a roll of that name's clients, for good. A revocation only says when to make one: what it states is true anyway.
// In format 9 the stream table (streams.go) does this for all marked streams. Rolls stay for the others, which older libraries draw.

// A name keeps its last maxRolls, each of at most maxRolled clients.
const maxRolls, maxRolled = 8, 32

// Roll has, for each client of a name, its highest recorded seq from From up to, but without, To. No more can be recorded there.
type Roll struct {
	From, To uint64
	Highest  map[string]uint64
}

// Rolls are one name's, oldest first.
type Rolls []Roll

// RolledKey is the private record that says how far a shard has got with the revocations.
var RolledKey = string([]byte{entry.PrivateMark, 'v'})

// RollsKey is the private record of a name's rolls.
func RollsKey(name string) string { return RolledKey + "/" + name }

// IsOfRolls reports whether key is RolledKey or a RollsKey.
func IsOfRolls(key []byte) bool { return bytes.HasPrefix(key, []byte(RolledKey)) }

// RollSpan returns the seqs that a revocation may have left unanswered. It is dated to the second, and a device takes a while to notice it.
// That is one window. Two more are for any earlier revocation that it has replaced in the list before that one's roll was due.
func (p Policy) RollSpan(revoked uint64) (from, to uint64) {
	return minus(revoked, 3*uint64(p.Window.Microseconds())), revoked + slack + p.Grace()
}

// Lack reports whether an id is sure never to have had a record.
func (rolls Rolls) Lack(client string, seq uint64) bool {
	return slices.ContainsFunc(rolls, func(r Roll) bool { return r.From <= seq && seq < r.To && r.Highest[client] < seq })
}

// With adds a roll. One of too many clients is made to start later.
func (rolls Rolls) With(r Roll) Rolls {
	if seqs := slices.Sorted(maps.Values(r.Highest)); len(seqs) > maxRolled {
		r.From = max(r.From, seqs[len(seqs)-maxRolled-1]+1)
	}
	maps.DeleteFunc(r.Highest, func(_ string, seq uint64) bool { return seq < r.From })
	return append(rolls[max(len(rolls)+1-maxRolls, 0):], r)
}

// Head encodes the rolls as a private record.
func (rolls Rolls) Head() []byte {
	head := []byte{record.OpaqueMark}
	for _, r := range rolls {
		head = codec.AppendUints(head, r.From, r.To, uint64(len(r.Highest)))
		for _, client := range slices.Sorted(maps.Keys(r.Highest)) {
			head = codec.AppendUint(codec.AppendBytes(head, client), r.Highest[client])
		}
	}
	return head
}

// ReadRolls is the reverse of Head. An empty head has none.
func ReadRolls(head []byte) (rolls Rolls, _ error) {
	in := codec.NewReader(head[min(len(head), 1):])
	for in.More() {
		r := Roll{From: in.Uint(), To: in.Uint(), Highest: map[string]uint64{}}
		for range min(in.Uint(), maxRolled) {
			client := string(in.Bytes())
			r.Highest[client] = in.Uint()
		}
		rolls = append(rolls, r)
	}
	return rolls, in.Err()
}

// Revoked is a name, and when its tokens were revoked, in µs.
type Revoked struct {
	At   uint64
	Name string
}

// Compare orders by time, and then by name.
func (r Revoked) Compare(other Revoked) int {
	return cmp.Or(cmp.Compare(r.At, other.At), cmp.Compare(r.Name, other.Name))
}

// Head encodes r as a private record.
func (r Revoked) Head() []byte {
	return codec.AppendBytes(codec.AppendUint([]byte{record.OpaqueMark}, r.At), r.Name)
}

// ReadRevoked is the reverse of Head. An empty head gives one that comes before all.
func ReadRevoked(head []byte) (Revoked, error) {
	if len(head) == 0 {
		return Revoked{}, nil
	}
	in := codec.NewReader(head[1:])
	r := Revoked{At: in.Uint(), Name: string(in.Bytes())}
	return r, in.Err()
}

package api

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func encodeWrite(ops ...*Op) []byte {
	write := &WriteRequest{Client: "hub-17/ABCDEFGHIJKL", Seq: minSeq + 2, After: minSeq, Key: "parcel/1Z9", Ops: ops}
	return AppendMessage(nil, &Request{Tag: 1 << 20, Request: &Request_Write{Write: write}})
}

var (
	move       = &Op{Op: &Op_Move{Move: &Move{Field: "state", From: "sorted", To: "loaded"}}}
	event      = &Op{Op: &Op_Append{Append: &Append{Field: "history", Event: strings.Repeat("x", 100)}}}
	add        = &Op{Op: &Op_Add{Add: &Add{Field: "bags", Amount: -1}}}
	boundedAdd = &Op{Op: &Op_Add{Add: &Add{Field: "bags", Min: new(int64(0)), Max: new(int64(9))}}}
	expire     = &Op{Op: &Op_Expire{Expire: &Expire{TtlSeconds: 5}}}
)

// FuzzDecoder holds a used Decoder to what the generated code makes of the same bytes.
func FuzzDecoder(f *testing.F) {
	messages := [][]byte{
		encodeWrite(move, event), encodeWrite(add), encodeWrite(boundedAdd, add, move), encodeWrite(add, expire), encodeWrite(),
		encodeWrite(add, add, add, add, add, add, add, add, add),
		append(encodeWrite(add), encodeWrite(move)...),
		AppendMessage(nil, &Request{Tag: 7, Request: &Request_Record{Record: &KeyRequest{Key: "parcel/1Z9"}}}),
		AppendMessage(nil, &Request{Request: &Request_Ping{Ping: &Empty{}}}),
	}
	for _, first := range messages {
		for _, second := range messages {
			f.Add(first, second)
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var d Decoder
		for _, message := range [][]byte{first, second} {
			want := new(Request)
			wantErr := cmp.Or(Screen(message, want.ProtoReflect().Descriptor()), want.UnmarshalVT(message))
			got, err := d.Decode(message)
			require.Equal(t, wantErr, err)
			require.True(t, err != nil || proto.Equal(want, got), "want %v, got %v", want, got)
		}
	})
}

func TestDecoderAllocatesOnlyStringsThatLast(t *testing.T) {
	var d Decoder
	message := encodeWrite(move, event, boundedAdd)
	require.EqualValues(t, 1, testing.AllocsPerRun(10, func() { d.Decode(message) }))

	request, err := d.Decode(message)
	require.NoError(t, err)
	to := request.GetWrite().Ops[0].GetMove().To
	clear(message)
	d.Decode(encodeWrite(event))
	require.Equal(t, "loaded", to)
}

func TestScreenCountsPartsBeforeAnyIsDecoded(t *testing.T) {
	var d Decoder
	bounded := &Op{Op: &Op_Add{Add: &Add{Field: "bags", Amount: 1, Min: new(int64(0)), Max: new(int64(9))}}}
	_, err := d.Decode(encodeWrite(slices.Repeat([]*Op{bounded}, MaxOps)...))
	require.NoError(t, err)

	flood := encodeWrite(slices.Repeat([]*Op{{}}, MaxFrameSize/2-100)...)
	request, err := d.Decode(flood)
	require.ErrorIs(t, err, ErrTooManyParts)
	require.EqualValues(t, 1<<20, request.Tag)
	require.Less(t, testing.AllocsPerRun(10, func() { d.Decode(flood) }), 5.0)
}

func BenchmarkDecode(b *testing.B) {
	message := encodeWrite(move, event)
	b.Run("generated", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			new(Request).UnmarshalVT(message)
		}
	})
	b.Run("decoder", func(b *testing.B) {
		b.ReportAllocs()
		var d Decoder
		for b.Loop() {
			d.Decode(message)
		}
	})
}

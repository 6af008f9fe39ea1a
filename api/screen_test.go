package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func encodeWrite(ops ...*Op) []byte {
	write := &WriteRequest{Client: "hub-17/ABCDEFGHIJKL", Seq: MinSeq + 2, After: MinSeq, Key: "parcel/1Z9", Ops: ops}
	return AppendMessage(nil, &Request{Tag: 1 << 20, Request: &Request_Write{Write: write}})
}

var (
	move       = &Op{Op: &Op_Move{Move: &Move{Field: "state", From: "sorted", To: "loaded"}}}
	event      = &Op{Op: &Op_Append{Append: &Append{Field: "history", Event: strings.Repeat("x", 100)}}}
	add        = &Op{Op: &Op_Add{Add: &Add{Field: "bags", Amount: -1}}}
	boundedAdd = &Op{Op: &Op_Add{Add: &Add{Field: "bags", Min: new(int64(0)), Max: new(int64(9))}}}
	expire     = &Op{Op: &Op_Expire{Expire: &Expire{TtlSeconds: 5}}}
)

func TestScreenCountsPartsBeforeAnyIsDecoded(t *testing.T) {
	bounded := &Op{Op: &Op_Add{Add: &Add{Field: "bags", Amount: 1, Min: new(int64(0)), Max: new(int64(9))}}}
	_, err := DecodeRequest(encodeWrite(slices.Repeat([]*Op{bounded}, MaxOps)...))
	require.NoError(t, err)

	flood := encodeWrite(slices.Repeat([]*Op{{}}, MaxFrameSize/2-100)...)
	request, err := DecodeRequest(flood)
	require.ErrorIs(t, err, ErrTooManyParts)
	require.EqualValues(t, 1<<20, request.Tag)
	require.Less(t, testing.AllocsPerRun(10, func() { DecodeRequest(flood) }), 5.0)
}

func TestScreenRefusesWhatDecodingWouldDrop(t *testing.T) {
	op := func(parts ...*Op) (encoded []byte) {
		for _, part := range parts {
			encoded = AppendMessage(encoded, part)
		}
		return encoded
	}
	ttl := func(seconds uint64) []byte {
		number := expire.ProtoReflect().Descriptor().Fields().ByName("expire").Number()
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), protowire.AppendVarint([]byte{1 << 3}, seconds))
	}
	schema := expire.ProtoReflect().Descriptor()
	require.ErrorContains(t, Screen(op(move, add), schema), "Op has add, and already")
	require.ErrorContains(t, Screen(op(add, add), schema), "Op has add, and already")
	require.ErrorContains(t, Screen(ttl(1<<32+2), schema), "ttl_seconds")
	require.NoError(t, Screen(ttl(1<<32-1), schema))

	cancel := &Request{Request: &Request_Cancel{Cancel: &WriteID{Client: "c", Seq: MinSeq, Key: "k"}}}
	both := AppendMessage(encodeWrite(add), cancel)
	require.False(t, new(Plain).Begin(both))
	_, err := DecodeRequest(both)
	require.Error(t, err)
}

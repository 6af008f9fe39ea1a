package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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

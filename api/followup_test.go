package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowUpsAreChecked(t *testing.T) {
	add := &Op{Op: &Op_Add{Add: &Add{Field: "n", Amount: 1}}}
	bounded := &Op{Op: &Op_Add{Add: &Add{Field: "n", Min: new(int64(0))}}}
	move := &Op{Op: &Op_Move{Move: &Move{Field: "s"}}}
	large := &Op{Op: &Op_Append{Append: &Append{Field: "h", Event: strings.Repeat("x", MaxEventSize)}}}
	then := func(key string, ops ...*Op) []*FollowUp { return []*FollowUp{{Key: key, Ops: ops}} }

	for name, c := range map[string]struct {
		then []*FollowUp
		want Cause
	}{
		"the most":                   {slices.Repeat(then("k", add), MaxFollowUps), 0},
		"too many":                   {slices.Repeat(then("k", add), MaxFollowUps+1), Cause_TOO_LARGE},
		"too many operations in all": {then("k", slices.Repeat([]*Op{add}, MaxOps)...), Cause_TOO_LARGE},
		"too large":                  {then("k", large, large), Cause_TOO_LARGE},
		"too large in all":           {slices.Repeat(then("k", large), MaxFollowUps), Cause_TOO_LARGE},
		"no key":                     {then("", add), Cause_MALFORMED},
		"a key that is no text":      {then("\xffq", add), Cause_MALFORMED},
		"no operations":              {then("k"), Cause_MALFORMED},
		"a bound":                    {then("k", bounded), Cause_MALFORMED},
		"a move":                     {then("k", move), Cause_MALFORMED},
		"nothing":                    {[]*FollowUp{nil}, Cause_MALFORMED},
	} {
		write := &WriteRequest{Client: "c", Seq: MinSeq, Key: "k", Ops: []*Op{large}, Then: c.then}
		request := &Request{Request: &Request_Write{Write: write}}
		require.Equal(t, c.want, request.Check().GetCause(), name)
	}
}

func TestNoClientMayDeliverOrClear(t *testing.T) {
	delivery := &Delivery{Numbers: []uint64{1}, Terms: []uint64{1}, FollowUps: [][]byte{nil}}
	for _, request := range []*Request{
		{Request: &Request_Delivery{Delivery: delivery}},
		{Request: &Request_Refused{Refused: &RefusedRequest{}}},
	} {
		require.Nil(t, request.CheckFromNode())
		require.Equal(t, Outcome_INVALID, request.Check().GetOutcome())
	}
}

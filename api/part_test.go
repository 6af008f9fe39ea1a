package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestPartsAreChecked(t *testing.T) {
	bounded := &api.Op{Op: &api.Op_Add{Add: &api.Add{Field: "bags", Amount: 1, Max: new(int64(10))}}}
	long := &api.Op{Op: &api.Op_Append{Append: &api.Append{Field: "notes", Event: strings.Repeat("x", api.MaxEventSize)}}}
	expire := &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: 1}}}
	bags := func(count int, ops ...*api.Op) (parts []*api.Part) {
		for i := range count {
			parts = append(parts, &api.Part{Key: fmt.Sprint("bag/", i), Ops: ops})
		}
		return parts
	}
	for name, test := range map[string]struct {
		with []*api.Part
		want api.Cause
	}{
		"the most parts":       {bags(api.MaxWith, bounded), 0},
		"too many parts":       {bags(api.MaxWith+1, bounded), api.Cause_TOO_LARGE},
		"too many operations":  {bags(api.MaxWith, bounded, bounded, bounded, bounded), api.Cause_TOO_LARGE},
		"too much in one part": {bags(1, long, long), api.Cause_TOO_LARGE},
		"too much in all":      {bags(5, long), api.Cause_TOO_LARGE},
		"no operation":         {bags(1), api.Cause_MALFORMED},
		"a time to live":       {bags(1, bounded, expire), api.Cause_MALFORMED},
		"one key twice":        {append(bags(2, bounded), bags(1, bounded)...), api.Cause_MALFORMED},
		"the write's own key":  {[]*api.Part{{Key: "truck/7", Ops: []*api.Op{bounded}}}, api.Cause_MALFORMED},
		"an outbox's claims":   {[]*api.Part{{Key: api.ClaimKey("hub/1"), Ops: []*api.Op{bounded}}}, api.Cause_MALFORMED},
		"an empty part":        {[]*api.Part{nil}, api.Cause_MALFORMED},
	} {
		write := &api.WriteRequest{Client: "hub", Seq: api.MinSeq, Key: "truck/7", Ops: []*api.Op{bounded}, With: test.with}
		request := &api.Request{Request: &api.Request_Write{Write: write}}
		require.Equal(t, test.want, request.Check().GetCause(), name)
	}
}

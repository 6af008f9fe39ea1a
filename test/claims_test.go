package test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestOnlyItsOwnNameAddsToAClaimAndNoExportShowsIt(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1})
	node, key := c.Nodes()[0], api.ClaimKey("scanner-17/stream")
	first, _ := c.collect(node, "outbox/scanner-17/stream")
	claim := write{Client: "scanner-17/other", Seq: first.Seq, Key: key, Ops: []op{move("", "a"), event("ids")}}
	require.Equal(t, "APPLIED", c.write(node, claim).Outcome)

	for _, w := range []write{
		{Client: "scanner-1", Ops: []op{event("mine")}},
		{Client: "scanner-17", Ops: []op{{"delete": {"field": "history"}}}},
		{Client: "scanner-17", Ops: []op{{"expire": {"ttlSeconds": 1}}}},
	} {
		w.Seq, w.Key = first.Seq+1, key
		require.Equal(t, "MALFORMED", c.write(node, w).Cause, "%+v", w)
	}
	then := []map[string]any{{"key": key, "ops": []op{event("mine")}}}
	require.Equal(t, "INVALID", try(node, "/v1/write", map[string]any{"client": "x", "seq": first.Seq, "key": "k", "ops": []op{add(1)}, "then": then}).Outcome)

	require.Equal(t, "1", c.record(node, key).Histories["history"])
	require.Equal(t, []string{first.Key}, slices.Collect(maps.Keys(c.export())))
}

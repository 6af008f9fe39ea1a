package catalog

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestStrangerDoesNotAnswerForANode(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	ours, stranger := found(t, 1)[0], found(t, 1)[0]
	for _, n := range []*testNode{ours, stranger} {
		report := cluster.Report{Node: 1, Cluster: n.Map().ID}
		n.mux.HandleFunc("GET /report", func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(report)
		})
	}
	_, err := ours.Report(t.Context(), ours.Map().Nodes[0])
	require.NoError(t, err)
	_, err = ours.Report(t.Context(), stranger.Map().Nodes[0])
	require.ErrorContains(t, err, "another cluster")

	mistaken := &Catalog{net: ours.net}
	s := ours.State().draft()
	s.Nodes = stranger.Map().Nodes
	mistaken.state.Store(s)
	require.Error(t, mistaken.Suspend(t.Context(), time.Hour))
	require.False(t, stranger.seat.suspended())
}

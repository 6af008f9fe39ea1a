package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

// A node fills a gap in its long log from the shard's other replicas, a piece at a time.
const (
	logPiecePath  = "/long-log"
	logPieceQuery = "shard=%d&generation=%d&first=%d&last=%d&cluster=%s"
	logPieceSize  = 4 << 20
	mendPause     = time.Second
)

func (n *Node) serveLogPiece(w http.ResponseWriter, r *http.Request) {
	var of longlog.Stretch
	var clusterID string
	_, err := fmt.Sscanf(r.URL.RawQuery, logPieceQuery, &of.Shard, &of.Generation, &of.First, &of.Last, &clusterID)
	if err == nil {
		err = n.checkCursors([]longlog.Cursor{{Shard: of.Shard}})
	}
	if err == nil && clusterID != n.catalog.Map().ID {
		err = errors.New("this node is in another cluster")
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_ = n.core.LongLog().Export(w, of, logPieceSize) // It fails by lacking its end.
}

func (n *Node) mendLongLog(ctx context.Context) {
	for sleep.For(ctx, mendPause) == nil {
		mended := 0
		for _, gap := range n.core.LongLog().TakeGaps() {
			peers, _ := ask(ctx, n, func(c *core.Core) []cluster.Node { return c.LivePeers(gap.Shard) })
			if slices.ContainsFunc(peers, func(peer cluster.Node) bool { return n.mendFrom(ctx, peer, gap) }) {
				mended++
			}
		}
		if mended > 0 {
			n.config.Logger.Info("filled gaps in the long log from other replicas", "pieces", mended)
		}
	}
}

func (n *Node) mendFrom(ctx context.Context, peer cluster.Node, gap longlog.Stretch) (mended bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout.Stuck)
	defer cancel()
	query := fmt.Sprintf(logPieceQuery, gap.Shard, gap.Generation, gap.First, gap.Last, n.catalog.Map().ID)
	piece, err := n.catalog.Get(ctx, peer, logPiecePath+"?"+query)
	if err == nil {
		mended, err = n.core.LongLog().Mend(gap, bytes.NewReader(piece))
	}
	if err != nil {
		n.config.Logger.Debug("could not fill a gap in the long log", "shard", gap.Shard, "from", peer.Name, "error", err)
	}
	return mended
}

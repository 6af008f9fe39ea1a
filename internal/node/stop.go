package node

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/internal/engine/core"
)

const (
	// transferTime bounds the wait for other nodes to take the shards.
	transferTime = 2 * time.Second
	closeTime    = 10 * time.Second
)

// transferShards passes on every shard that another node can take.
func (n *Node) transferShards() {
	ctx, cancel := context.WithTimeout(context.Background(), transferTime)
	defer cancel()
	for done := false; !done && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		done, _ = ask(ctx, n, func(c *core.Core) bool {
			c.Leave()
			return c.Left()
		})
	}
}

func closeWithin(limit time.Duration, closeAll func()) error {
	closed := make(chan struct{})
	go func() {
		closeAll()
		close(closed)
	}()
	select {
	case <-closed:
		return nil
	case <-time.After(limit):
		return fmt.Errorf("files were still busy after %v; nothing acknowledged is lost", limit)
	}
}

// closeAll is for a node whose loops have ended.
func (n *Node) closeAll(peerServer *http.Server) {
	n.transfers.Lock() // It stays locked, so that no transfer finds the store closed.
	n.inbox.close()
	n.host.close()
	_ = peerServer.Close()
	for _, closer := range []func() error{n.links.Close, n.catalog.Close, n.core.Close, n.store.Close} {
		if err := closer(); err != nil {
			n.config.Logger.Warn("trouble while stopping", "error", err)
		}
	}
}

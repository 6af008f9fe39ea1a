package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/directory"
	"github.com/parcelwise/waybill/internal/storage/store"
	"github.com/parcelwise/waybill/internal/transport/server"
)

// requireFormat must succeed before the core sees a map. So what the core reports of formats is on disk.
func (n *Node) requireFormat(layout *cluster.Map) error {
	required := layout.Formats.AtLeastBase().Required
	if required > cluster.NewestFormat {
		return fmt.Errorf("%w: the cluster has format %d, and this program reads only up to %d. Run a newer one",
			directory.ErrFormat, required, cluster.NewestFormat)
	}
	return n.directory.Require(required)
}

var errUpgrading = errors.New("this node is asking the others whether they are upgraded")

// awaitUpgrade holds a node on a disk of an older format, and then shuts older programs out of that.
// One that has no map need not wait here: only a node that is past the upgrade will give it one.
func (n *Node) awaitUpgrade(ctx context.Context, listen Listen) error {
	if n.directory.Required() >= cluster.BaseFormat || n.catalog.Map() == nil {
		return nil
	}
	if err := store.CheckFormat(n.disk, n.directory.Store()); errors.Is(err, store.ErrFormat) {
		return fmt.Errorf("%w: %w. Nothing was changed: run the version that wrote it", directory.ErrFormat, err)
	}
	forClients := server.RefuseAll(func() string { return cmp.Or(n.catalog.Waiting(), errUpgrading).Error() })
	refuse := forClients.Handler
	forClients.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/livez" { // A restart would mend nothing.
			refuse.ServeHTTP(w, r)
		}
	})
	stop, err := standBy(n.config, listen, forClients, n.catalog.WhileAwaitingUpgrade())
	if err != nil {
		return err
	}
	defer stop()
	if err := n.catalog.AwaitUpgrade(ctx); err != nil {
		return err
	}
	n.config.Logger.Info("upgrading this node's directory, on which no older program will start", "format", cluster.BaseFormat)
	return failureIfDisk(n.directory.Require(cluster.BaseFormat))
}

package node

import (
	"fmt"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/directory"
)

// requireFormat must succeed before the core sees a map. So what the core reports of formats is on disk.
func (n *Node) requireFormat(layout *cluster.Map) error {
	required := layout.Formats.Required
	if required > cluster.NewestFormat {
		return fmt.Errorf("%w: the cluster has format %d, and this program reads only up to %d. Run a newer one",
			directory.ErrFormat, required, cluster.NewestFormat)
	}
	return n.directory.Require(required)
}

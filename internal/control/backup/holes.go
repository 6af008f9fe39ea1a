package backup

import (
	"context"
	"fmt"
	"io"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// EachHole visits the events that a loss's survivor lacks, and that its recovery would therefore give up.
func EachHole(ctx context.Context, client *admin.Client, loss Loss, visit func(feed.Hole)) error {
	r, err := connect(ctx, client)
	if err != nil {
		return err
	}
	defer r.close()
	req := request{node: loss.node, method: "GET", path: feed.HolesPath, query: shardQuery(loss.Shard), patience: timeout.Stuck}
	err = r.stream(ctx, req, func(in io.Reader) error {
		for holes := feed.NewReader(in); ; {
			var hole feed.Hole
			if err := holes.JSON(&hole); err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
			visit(hole)
		}
	})
	if err != nil {
		return fmt.Errorf("listing the events that shard %d lacks on %s: %w", loss.Shard, loss.Survivor, err)
	}
	return nil
}

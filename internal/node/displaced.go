package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/directory"
)

// HoldsReplicas is Salvage's answer if the node has replicas of these shards, unless the caller gives them up.
// It got them after the folder was set aside, so they are likely to be newer, and may be the last copy of some writes.
type HoldsReplicas []uint32

func (h HoldsReplicas) Error() string {
	return fmt.Sprintf("the node now has replicas of %d shards, such as shard %d, which may have later writes than this folder", len(h), h[0])
}

// checkDisplaced reports whether the present data, which a salvage would displace, may have replicas.
func checkDisplaced(files vfs.FS, dir *directory.Directory, replace bool, logger *slog.Logger) (hasReplicas bool, _ error) {
	held, err := heldShards(files, dir.Store(), logger)
	switch {
	case directory.Distrusts(err):
		return true, nil // The node itself would set it aside.
	case err == nil && len(held) > 0 && !replace:
		err = held
	}
	return len(held) > 0, err
}

func heldShards(files vfs.FS, dir string, logger *slog.Logger) (held HoldsReplicas, err error) {
	if _, err := files.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	data, checkpoint, err := openStopped(files, dir, logger)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, data.Close()) }()
	for _, stored := range checkpoint.Summaries {
		summary, err := shard.DecodeSummary(stored.Data)
		if err != nil {
			return nil, err
		}
		if !summary.IsTombstone() {
			held = append(held, summary.Shard)
		}
	}
	return held, nil
}

package node

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// The only sound replica of a shard may be behind the lost ones, and then can't become the owner (shard/lost.go).
// Its snapshot still mends them. Each adds the entries that it had applied since, which it has in its long log.
// If that lacks some, a replica with holes asks for single events instead (fill.go).

var errNotNeeded = errors.New("the replica is mended without this snapshot")

// completeCopy follows the store's part of a peer's snapshot. It returns the whole for ReceiveSnapshot, or discards that part.
func (n *Node) completeCopy(summary *shard.Summary, data state.Staged, rest io.Reader) (_ state.Staged, err error) {
	if err := n.store.CheckCopy(data, n.failed.Err); err != nil {
		return nil, err
	}
	var own *shard.Summary
	if slices.Contains(n.store.Damaged(), summary.Shard) {
		own, err = ask(n.failed, n, func(c *core.Core) *shard.Summary { return c.LostAhead(*summary) })
	}
	if own == nil && err == nil {
		return n.core.StageLog(*summary, data, rest)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, rest)
	}
	if err == nil {
		err = n.store.Extend(data, n.core.AppliedSince(*summary, own.Applied.Index))
	}
	if err != nil {
		data.Discard()
		if own != nil && n.store.LacksOnlyEvents(own.Shard) && n.fillHolesOf(n.failed, own.Shard) == nil {
			err = errNotNeeded
		}
		return nil, err
	}
	*summary = *own
	return n.stageOwnLog(*own, data)
}

func (n *Node) stageOwnLog(own shard.Summary, data state.Staged) (state.Staged, error) {
	reader, writer := io.Pipe()
	var copying sync.WaitGroup
	copying.Go(func() { writer.CloseWithError(n.core.ExportLog(writer, own)) })
	defer copying.Wait()
	defer reader.Close()
	return n.core.StageLog(own, data, reader)
}

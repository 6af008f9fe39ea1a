package node

import (
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/store"
)

// written counts the bytes that a node has written to its files. Its keys are purposes, and its values *atomic.Uint64.
type written struct{ sync.Map }

type purpose struct {
	folder   string
	category vfs.DiskWriteCategory
}

func (w *written) counter(path string, category vfs.DiskWriteCategory) *atomic.Uint64 {
	count, _ := w.LoadOrStore(purpose{filepath.Dir(path), category}, new(atomic.Uint64))
	return count.(*atomic.Uint64)
}

// under returns the bytes written anywhere below a folder, by category and in all.
func (w *written) under(folder string) (each map[vfs.DiskWriteCategory]uint64, all uint64) {
	each = map[vfs.DiskWriteCategory]uint64{}
	for key, count := range w.Range {
		if p := key.(purpose); strings.HasPrefix(p.folder+"/", filepath.Clean(folder)+"/") {
			bytes := count.(*atomic.Uint64).Load()
			each[p.category], all = each[p.category]+bytes, all+bytes
		}
	}
	return each, all
}

// countedFile adds what is written to a count.
type countedFile struct {
	vfs.File
	count *atomic.Uint64
}

func (f countedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.count.Add(uint64(max(n, 0)))
	return n, err
}

func (f countedFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	f.count.Add(uint64(max(n, 0)))
	return n, err
}

func (n *Node) collectWritten(m metricSink) {
	_, shared := n.disk.written.under(n.directory.Log())
	_, long := n.disk.written.under(n.directory.LongLog())
	stored, _ := n.disk.written.under(n.directory.Store())
	m.counter("written_shared_log_bytes", "Bytes written to the shared log.", shared)
	m.counter("written_long_log_bytes", "Bytes written to the long log.", long)
	m.counter("written_checkpoints_bytes", "Bytes written to the store by checkpoints and by copies of shards.",
		stored[vfs.WriteCategoryUnspecified]+stored[durable.Copies])
	m.counter("written_tree_merges_bytes", "Bytes written by merges of records.", stored[store.TreeMerges])
	m.counter("written_completion_merges_bytes", "Bytes written by merges of completion records.", stored[store.CompletionMerges])
	m.counter("written_event_merges_bytes", "Bytes written by merges of event files. It is 0 until the upgrade is finalized.", stored[store.EventMerges])
	m.counter("written_sweeps_bytes", "Bytes written to take erased records off the disk.", stored[store.Sweeps])
}

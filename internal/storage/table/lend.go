package table

import "github.com/parcelwise/waybill/internal/base/durable"

// DropCache frees the kernel's copy of the file. Remove alone does not, if the file has another name. It is only a hint.
func (t *Table) DropCache() { _ = t.withFile(durable.DropCache) }

// PackEnd returns the offset in the file at which the last pack's bytes end. Without Options.Compress, they lie there as Add got them.
func (w *Writer) PackEnd() int64 { return w.Size() - sumSize }

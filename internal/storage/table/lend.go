package table

// PackEnd returns the offset in the file at which the last pack's bytes end. Without Options.Compress, they lie there as Add got them.
func (w *Writer) PackEnd() int64 { return w.Size() - sumSize }

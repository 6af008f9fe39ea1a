package record

import "github.com/parcelwise/waybill/internal/model/entry"

// MarkAsPart is for the change of a write's part, which LogChange takes for a follow-up since it has no completion record.
func MarkAsPart(w *entry.Write) { w.Change[0] |= ofPart }

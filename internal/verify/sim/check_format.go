package sim

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// checkFormat fails a run in the base format if a node sends a message that the last release would not understand.
// Upgrading seeds are not checked, since a disk in one may come from a copy of the cluster that has finalized.
func (w *world) checkFormat(from *machine, data []byte) {
	if w.shape.format != baseFormat || w.load != nil || w.layout().Formats.Uses(cluster.NewestFormat) {
		return
	}
	packet, err := wire.Unpack(data)
	must(err)
	var m wire.Message
	for _, section := range packet.Sections {
		for r := codec.NewReader(section); r.More(); {
			must(wire.ReadMessage(&r, &m))
			if m.Kind.Format() > cluster.BaseFormat {
				w.violate(NoPanic, "%v sends a message of kind %d before its format is in use", from, m.Kind)
			}
		}
	}
}

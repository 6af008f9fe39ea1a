package core

import (
	"os"

	"github.com/parcelwise/waybill/internal/prefetch"
)

var warm = os.Getenv("WARM") != ""
var Width = os.Getenv("WIDTH")

func (l *lane) prefetch() {
	if !warm {
		return
	}
	slots := l.warming[:0]
	for i := range l.messages {
		slots = append(slots, l.core.slots[l.messages[i].Shard])
	}
	for _, a := range l.calls {
		slots = append(slots, a.slot)
		prefetch.Value(a.call)
	}
	for _, g := range l.lingering {
		if g.opened+l.core.round.linger > l.core.now.Mono {
			break
		}
		slots = append(slots, g.slot)
	}
	l.warming = slots
	for _, s := range slots {
		prefetch.Value(s)
	}
	if l.hasSynced() {
		for _, u := range l.unsynced[0].responses {
			prefetch.Value(u.Replica)
		}
	}
	for _, a := range l.calls {
		prefetch.Value(a.call.Request)
	}
	for _, s := range slots {
		prefetch.Value(s.router)
	}
	for depth := range 5 {
		for _, s := range slots {
			if s.replica != nil {
				s.replica.Prefetch(depth)
			}
		}
	}
}
